package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.balvane.auditlog.testkit.liar.RandomChoices;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The values of each parameter, and the grid or the random sample of cases that they span. */
final class CaseSpace {
    @Option(
            names = "--variant",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "${COMPLETION-CANDIDATES}. Default: narrow.")
    private List<Variant> variants = new ArrayList<>();

    @Option(
            names = "--members",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "Members. Default: 16.")
    private List<Integer> memberCounts = new ArrayList<>();

    @Option(
            names = "--link",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "A narrow link's rate in Mbit/s. Default: 100.")
    private List<Integer> linkMegabits = new ArrayList<>();

    @Option(
            names = "--rtt",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "The longest round trip in ms. Default: 70.")
    private List<Integer> roundTripMillis = new ArrayList<>();

    @Option(
            names = "--loss",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "Random packet loss in percent. Default: 2.")
    private List<Double> lossPercents = new ArrayList<>();

    @Option(
            names = "--queue",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "The depth of a link's queue in ms. Default: 70.")
    private List<Integer> queueMillis = new ArrayList<>();

    @Option(
            names = "--load",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "The offered rate over the capacity. Default: 1.5.")
    private List<Double> loads = new ArrayList<>();

    @Option(
            names = "--skew",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "The Zipf exponent of the members' rates. Default: 1.")
    private List<Double> skews = new ArrayList<>();

    @Option(
            names = "--seed",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "Seeds; with --sample, the first seed. Default: 1.")
    private List<Long> seeds = new ArrayList<>();

    @Option(
            names = "--sample",
            description = "Draw this many cases instead of the grid. An absent option spans its whole range.")
    private int sampleCount;

    /** Reads a case's index in the grid as one digit per parameter. */
    private static final class GridIndex {
        long remainder;

        GridIndex(long index) {
            remainder = index;
        }

        <T> T selectValue(List<T> values, T defaultValue) {
            if (values.isEmpty()) {
                return defaultValue;
            }
            T value = values.get((int) (remainder % values.size()));
            remainder /= values.size();
            return value;
        }
    }

    List<SweepCase> createCases() {
        if (sampleCount <= 0) {
            return createGrid();
        }
        long firstSeed = seeds.isEmpty() ? 1 : seeds.getFirst();
        return LongStream.range(firstSeed, firstSeed + sampleCount)
                .mapToObj(this::drawCase)
                .toList();
    }

    private List<SweepCase> createGrid() {
        List<SweepCase> cases = new ArrayList<>();
        while (true) {
            GridIndex index = new GridIndex(cases.size());
            SweepCase next = new SweepCase(
                    index.selectValue(variants, Variant.NARROW),
                    index.selectValue(memberCounts, 16),
                    index.selectValue(linkMegabits, 100),
                    index.selectValue(roundTripMillis, 70),
                    index.selectValue(lossPercents, 2.0),
                    index.selectValue(queueMillis, 70),
                    index.selectValue(loads, 1.5),
                    index.selectValue(skews, 1.0),
                    index.selectValue(seeds, 1L));
            if (index.remainder > 0) {
                return cases;
            }
            cases.add(next);
        }
    }

    /** Small shards and narrow links are more likely, since they take less time to simulate. */
    private SweepCase drawCase(long seed) {
        RandomGenerator random = new SplittableRandom(seed).split();
        return new SweepCase(
                drawValue(random, variants, List.of(Variant.values())),
                drawValue(random, memberCounts, List.of(4, 4, 4, 5, 7, 7, 7, 10, 10, 16, 16, 16, 25, 45, 45, 100)),
                drawValue(random, linkMegabits, List.of(25, 25, 35, 50, 50, 70, 100, 150, 220, 400, 1000, 10_000)),
                drawValue(random, roundTripMillis, List.of(1, 5, 20, 70, 70, 150, 300)),
                drawValue(random, lossPercents, List.of(0.0, 0.1, 1.0, 2.0, 5.0)),
                drawValue(random, queueMillis, List.of(20, 50, 100, 250, 1000)),
                drawValue(random, loads, List.of(0.1, 0.5, 0.9, 1.2, 1.5, 2.0, 4.0)),
                drawValue(random, skews, List.of(0.0, 1.0, 1.0, 2.0)),
                seed);
    }

    private static <T> T drawValue(RandomGenerator random, List<T> values, List<T> defaultValues) {
        return RandomChoices.choose(random, values.isEmpty() ? defaultValues : values);
    }
}
