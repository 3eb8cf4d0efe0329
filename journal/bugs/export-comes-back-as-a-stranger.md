# An export came back with a stranger's number

**Found by** a tester's script on real processes. In `US`, `import` of `export edges` and `flag --file` of `export flags` gave the calls and the flag of +678 234 5678 to +1 678 234 5678.

**Cause.** A valid national reading beats a foreign one that only has a possible length, whatever the file's other numbers show.

**Fix.** The first such number has the file read for clues, until one shows that it is no export. A file is refused if all its numbers are bare, none can only be national, two can only be international, and at most half are read as national. A list needs only the first two, if it has the exports' header. The refusal names `--region none` and `--if-ambiguous national`.
Reading them as ids would misread a switch that writes a few local numbers as dialled, and would change the calls by which imported files are known. CSV has no place for a marker.

**Tests.** `numbers::an_export_never_comes_back_as_other_subscribers` and `only_a_file_that_could_be_an_export_is_refused_for_a_number_that_may_be_an_id`.

**Cost.** Such a switch's file needs `--if-ambiguous national`. A file with national numbers is read again up to its first clear one.

**Left.** A pipe, a topic, a list that is mostly such numbers and has lost its header, and an export of edges with a single clearly international number are read as before.
