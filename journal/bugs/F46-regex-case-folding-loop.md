# F46: A case-insensitive pattern never compiles

- State: fixed
- Test: `WindowExamplesTest.compilesCaseInsensitiveClassesOfAllCharacters`
- Found by: the independent test of SQL

`(?i)[\x{80}-\x{ffff}]` kept a coordinator thread busy forever, and every later statement waited behind it.

RE2/J 1.8 follows the case variants of a character until it returns to it. Its bytecode shows that it reads a fixed table, and falls back on the JDK.
The JDK maps U+1C80 to U+1C88 to ordinary Cyrillic capitals, whose variants never lead back.

`RegexCompiler` completes the table by reflection before any pattern of a user is compiled, in the engine and in the reference. No pattern that
compiled before changes its result. Rewriting or refusing patterns would have needed a second parser of their syntax. The test folds every code
point, so it fails if a newer JDK adds such a character, or a newer RE2/J moves the table. The script passes.
