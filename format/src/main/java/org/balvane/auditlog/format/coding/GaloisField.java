package org.balvane.auditlog.format.coding;

/** Arithmetic in GF(256) with the polynomial 0x11d. Addition is XOR. */
final class GaloisField {
    private static final int POLYNOMIAL = 0x11d;
    private static final int GROUP_ORDER = 255;
    private static final int[] POWERS = new int[GROUP_ORDER];
    private static final int[] LOGARITHMS = new int[256];

    static {
        int power = 1;
        for (int exponent = 0; exponent < GROUP_ORDER; exponent++) {
            POWERS[exponent] = power;
            LOGARITHMS[power] = exponent;
            power = power < 0x80 ? power << 1 : (power << 1) ^ POLYNOMIAL;
        }
    }

    private GaloisField() {}

    static int multiply(int left, int right) {
        return left == 0 || right == 0 ? 0 : POWERS[(LOGARITHMS[left] + LOGARITHMS[right]) % GROUP_ORDER];
    }

    /**
     * Returns the Lagrange matrix that maps a polynomial's values at {@code sourcePoints} to its values at {@code
     * targetPoints}, one row per target. All points must be distinct.
     */
    static byte[][] buildInterpolationMatrix(int[] sourcePoints, int[] targetPoints) {
        int[] denominators = new int[sourcePoints.length];
        for (int column = 0; column < sourcePoints.length; column++) {
            denominators[column] = sumDifferenceLogarithms(sourcePoints[column], sourcePoints);
        }
        byte[][] matrix = new byte[targetPoints.length][sourcePoints.length];
        for (int row = 0; row < targetPoints.length; row++) {
            int numerator = sumDifferenceLogarithms(targetPoints[row], sourcePoints);
            for (int column = 0; column < sourcePoints.length; column++) {
                int exponent = numerator - LOGARITHMS[targetPoints[row] ^ sourcePoints[column]] - denominators[column];
                matrix[row][column] = (byte) POWERS[Math.floorMod(exponent, GROUP_ORDER)];
            }
        }
        return matrix;
    }

    /** Returns the logarithm of the product of the nonzero differences between {@code point} and {@code others}. */
    private static int sumDifferenceLogarithms(int point, int[] others) {
        int sum = 0;
        for (int other : others) {
            sum += LOGARITHMS[point ^ other]; // LOGARITHMS[0] is 0, which skips the point itself.
        }
        return sum;
    }
}
