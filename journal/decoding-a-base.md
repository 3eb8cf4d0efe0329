# Decoding a base on all threads

## The problem

One thread decoded a base. In [a tenth of the drill](a-tenth-of-the-drill.md) that was 37 to 41 s of a refill's 107 to 128, and in the whole drill 67 s of 219.
A base is a few columns of numbers, compressed in parts that end anywhere. Nothing says where a vertex's numbers begin, and an edge between two owned vertices is written only at the earlier.

## The options

| Option | Why not |
|---|---|
| A new format, in parts that decode by themselves | Every stored base would still need the old reader. Edges would be written at both ends, which is two thirds more |
| One thread decodes while the lanes store the batch before | It hides only the storing, which was on all threads already |
| **The same format, with counts added up first** | Chosen |

Parts are opened side by side. One thread adds up the degrees of a batch, which tells each lane where its piece's neighbours begin. The lanes read those, and post each shared edge to the block of its later end. How many edges of each piece have calls then tells where its times begin, and the lanes put the lists together.
The lists are in the same order as before, and each lane stores its own in the same order.

Nothing marks the first part of activities. So a few of those are opened as numbers, which fails, and are kept until it is known that no more numbers are needed.

## Measured

Two workers of four threads on eight cores, with 2.3M subscribers and 17M edges each, call fields and `suspicion`. Both are development builds, which are optimised less than a release. They recovered from one checkpoint in turn, three times, on a busy machine.

| Seconds, for each worker of each run | Before | After |
|---|--:|--:|
| The base | 8.8, 9.1, 6.4, 6.3, 6.3, 6.6 | 2.4, 2.5, 2.2, 2.5, 2.4, 2.7 |
| All of the loading | 10.9, 7.9, 8.3 | 4.5, 4.2, 4.5 |

**Release builds gained much less.** In three more runs of each, the base took 4.6 to 5.8 s before and 2.4 to 4.7 after, and in two stand-ins 5.3 and 5.7 against 4.1 and 4.5. The machine was so busy that the check which follows, and which has not changed, took from 0.4 to 1.3 s. What held the threads back was not found, and no large share has been timed.

## The computing

A profile of a stand-in showed one thread at work for 3.5 s of the 9.5 that it computed. The first round chose its threads by how many vertices updates had touched. After an import that is all of them, but in a refill or a recovery it is few or none. It now goes by the slice.
In two refills with each release build, the computing took 11.2 and 11.7 s before, and 5.7 and 4.4 after. Those builds differ by other commits too.

## What is left

- The rest of the computing keeps about 3.6 of four threads busy, so only less work would shorten it. [Refills](refills.md#what-is-left) has the options.
- One thread still reads the deltas, and fetching is not overlapped with decoding.
