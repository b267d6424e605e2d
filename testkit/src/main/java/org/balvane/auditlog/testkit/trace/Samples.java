package org.balvane.auditlog.testkit.trace;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** A distribution of measurements. */
final class Samples {
    private final List<Double> values = new ArrayList<>();

    void add(double value) {
        values.add(value);
    }

    int getCount() {
        return values.size();
    }

    /** Returns the lowest value that at least {@code fraction} of all values do not exceed, or NaN if there is none. */
    double computeQuantile(double fraction) {
        Collections.sort(values);
        return values.isEmpty() ? Double.NaN : values.get((int) Math.ceil(fraction * values.size()) - 1);
    }

    String formatMedianAndP99() {
        return String.format(Locale.ROOT, "%.0f / %.0f", computeQuantile(0.5), computeQuantile(0.99));
    }
}
