package org.balvane.auditlog.custody;

import java.io.IOException;
import java.util.List;
import java.util.function.LongFunction;
import org.balvane.auditlog.format.FormatException;

/** Finds the range at which a period starts, with a logarithmic number of reads. It verifies nothing. */
final class PeriodSearch {
    private PeriodSearch() {}

    /**
     * Returns the last range from {@code lowestNumber} on whose first checkpoint is before {@code period}, or else {@code lowestNumber}. A
     * missing, damaged or forged one of the files that {@code listFiles} returns for a number can only lower the result.
     */
    static long findFirstNumber(long lowestNumber, LogPeriod period, LongFunction<List<RangeFile>> listFiles) {
        long number = lowestNumber;
        long step = 1;
        for (; startsBefore(listFiles.apply(number + step), period); step *= 2) {
            number += step;
        }
        for (step /= 2; step > 0; step /= 2) {
            number += startsBefore(listFiles.apply(number + step), period) ? step : 0;
        }
        return number;
    }

    private static boolean startsBefore(List<RangeFile> files, LogPeriod period) {
        return !files.isEmpty() && files.stream().allMatch(file -> startsBefore(file, period));
    }

    private static boolean startsBefore(RangeFile file, LogPeriod period) {
        try {
            return file.readHeaders().runs().stream()
                    .limit(1)
                    .anyMatch(run -> period.isBeforeStart(run.last().header()));
        } catch (IOException | FormatException _) {
            return false;
        }
    }
}
