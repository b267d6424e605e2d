package org.balvane.auditlog.format.coding;

import java.util.Arrays;
import org.balvane.auditlog.format.Bytes;

/** Multiplies a matrix by chunks with one table lookup per byte. It is usable in every compilation tier. */
final class ScalarKernel {
    private static final byte[][] PRODUCTS = new byte[256][256];

    static {
        for (int left = 0; left < 256; left++) {
            for (int right = 0; right < 256; right++) {
                PRODUCTS[left][right] = (byte) GaloisField.multiply(left, right);
            }
        }
    }

    private ScalarKernel() {}

    /** Overwrites each {@code outputs[row]} with the sum of {@code matrix[row][column] * inputs[column]}. */
    static void multiply(byte[][] matrix, Bytes[] inputs, Bytes[] outputs) {
        for (int row = 0; row < outputs.length; row++) {
            Bytes output = outputs[row];
            Arrays.fill(output.array(), output.offset(), output.offset() + output.length(), (byte) 0);
            for (int column = 0; column < inputs.length; column++) {
                addProduct(PRODUCTS[matrix[row][column] & 0xff], inputs[column], output);
            }
        }
    }

    private static void addProduct(byte[] products, Bytes input, Bytes output) {
        byte[] source = input.array();
        byte[] target = output.array();
        int sourceOffset = input.offset();
        int targetOffset = output.offset();
        int length = output.length();
        for (int index = 0; index < length; index++) {
            target[targetOffset + index] ^= products[source[sourceOffset + index] & 0xff];
        }
    }
}
