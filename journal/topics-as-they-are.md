# Reading a topic as it is

## The problem

In a trial, all 5,000 records of an Avro topic became dead letters, and the feed stayed ready. A switch's topic also has both halves of each call, and heartbeats. The first counted twice, and each of the second took one of a source's gaps.

## Avro and Protobuf

| Option | Verdict |
|---|---|
| Take the mapped fields from the decoded value | It saves writing and parsing JSON. But nested names, lists of names, the search for an unread time and the watch for a renamed field would each exist three times |
| **Write each record out as JSON** | Chosen. One reader judges every format, and a condition or an array needs nothing more |

The libraries' own JSON is not used. Protobuf's leaves out a field that is 0, so a missed call would lack its duration and count as answered. A logical type is spelt out, so that a timestamp needs no option for its unit.
Bytes that are no text get `0x` in front, and a large float of 32 bits is in scientific notation. Either would otherwise pass for a subscriber.

A registry serves a `.proto` file as text, which `protox-parse` reads. It does not serve the files that it has built in, and most schemas from Kafka Connect import one of them for custom options. Those options are taken out before the file is compiled.

Only the registry's own word that it lacks a schema makes a dead letter. It is asked twice, a second apart, since one of its servers may lag. That pause is taken once in ten seconds, or a topic of junk would cost a second for each record.

It has been tried with the serializers of Confluent's Python client and a mock of the registry, and not against a real registry. That showed one wrong guess: the frame's index of a nested message counts the messages that stand for maps.
Each format gave the right count of calls and sum of seconds for 300,000 records with seven fields and a condition. These are three runs of a development build on three shared cores, start-up included:

| Format | The feed's processor time for a record |
|---|---|
| JSON | 13.5, 13.2 and 13.0 µs |
| Avro | 16.9, 16.1 and 13.9 µs |
| Protobuf | 22.4, 18.4 and 17.0 µs |

## A condition

A row that is left out uses up its id, so it is gone for good. In SQL a misspelt column is an error, but JSON has no list of columns, and null would leave out every record without a word.

| Option | Verdict |
|---|---|
| An absent member is null, and the survey stops a feed in which no record has it | A producer that renames the member later loses every call |
| **A row is a dead letter if the answer rests on an absent member** | Chosen. `IS NULL` says that it may be absent |

A misspelt value cannot be seen in one row. So nothing is left out until the topic is known to have a call. That wait never becomes a stop, since a condition may rightly select one record in a million, and there would be no remedy.
A second reader found that a producer which renames the value later would still lose every call. So the feed also waits at a run of 1,000 records without a call, if the topic has had no run of half that length. It never holds a batch that has a call, and what came before the thousandth record is lost.
The same reader found that digits in quotes were compared as a number, which made a range of prefixes false. That is now refused.
`--recover` keeps the ids of what it leaves out open, because its next run may be for those rows.

The cluster's SQL is not used. It plans on columns of whole numbers, and these fields are text.

## An array within a record

A row's number goes into its id, and a letter may be tried with another `--each`. If each array's rows began at 0, the second array's calls would be taken for repeats. They begin at the count of commas and brackets before the array, which no two arrays share.

## When letters stop a feed

The other checks hold a batch before it applies. This one comes after, since a letter can be tried again, and the calls of that batch should not wait.
A hundred letters with no later call stop it. A burst of junk on a quiet topic must not need a person, so a topic that has had calls gets 20 s for the next. A feed that is started again with the same options stops again, if it finds no call in the topic's oldest and latest records.
