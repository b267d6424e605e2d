final class PromiseTableTest {
    private static final Path ROOT = Path.of(System.getProperty("auditlog.root"));

    @Test
    void everyTestThatTheTableNamesExists() throws IOException {
        List<String> names = Pattern.compile("`(\\w+(?:Test|IT)\\.\\w+)`").matcher(Files.readString(ROOT.resolve("docs/promises.md")))
                .results().map(match -> match.group(1)).toList();
        Set<String> existingNames = new HashSet<>();
        try (Stream<Path> files = Files.walk(ROOT)) {
            for (Path file : files.filter(path -> path.toString().matches(".*/src/test/.*\\.java")).toList()) {
                String className = file.getFileName().toString().replace(".java", "");
                Pattern.compile("void (\\w+)\\(").matcher(Files.readString(file)).results()
                        .forEach(match -> existingNames.add(className + "." + match.group(1)));
            }
        }
        assertThat(names).isNotEmpty().filteredOn(name -> !existingNames.contains(name)).isEmpty();
    }
}
