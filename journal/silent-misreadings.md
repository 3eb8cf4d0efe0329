# Rows that were misread without a word

## The problem

Ordinary files gave wrong calls with exit code 0. A zone was ignored for counts and for INT96. Days since 1970 became seconds of 1970. An IP address or an undecoded address became a subscriber. A folder `weight=3` gave the weight 1.

## A zone and a count

| Option | Why not, or why |
|---|---|
| Apply the zone | Right for Debezium and Impala. But whoever gives a zone with true Unix times or Spark's files was right until now, and would be an hour wrong after an upgrade, as silently |
| Tell INT96's clock from the file's writer | It knows only some writers, and does nothing for counts |
| Warn | The calls would still be wrong |
| **Refuse, until `--epoch` says `utc` or `local`** | Nobody gets a wrong time, and `--epoch utc` is exactly the old reading, so an imported file stays the same file |

The whole file is refused, since setting all its rows aside would help nobody.

## Small counts

A graph may count its times from 1, so a small number is not wrong by itself. A file was refused only once a day came twice, which let a file of one row a day through. Now it is also refused if it ends with no more than 100 different times, which all look like days. Without that bound, the first version refused a test's long counter that happened to lie among a spreadsheet's days.
Among real times a day is a bad row. If it is the first row, the next 10,000 are read ahead to find that out. A time of day such as 91520 is judged in the same way, but only beside a column of dates, because its range would take in most counters.

## Numbers

An IP address is four octets, except that Danes write valid numbers in four pairs. The octets 91 and 81 are also India's and Japan's codes, so an undecoded address is known only by being too long for a subscriber there, and not valid. One of ten digits after its octet cannot be told from an Indian number, and neither can swapped digits without the octet.

## Partitions

A folder's name gives a column to every file below it, by the whole path, so that a file has the same calls however it is named. Equal lines under two days would have equal fingerprints, which an import takes for one row that was read in two ways. So the folder's value is part of a fingerprint, if it gives an end or the time.

## What else was found

Samples were written again in 145 ways that spreadsheets and people use. None was misread silently. Reading the code and trying more files of the same kinds found these, which are mended:

- A row in seconds, in a file of milliseconds, was dated 1970 unless it came first.
- Parquet's older timestamps and the pattern `%s` ignored a zone too.
- Under `%d%m%y`, a date that had lost its leading zero was read as another date.
- An IMSI, a MAC address of digits or a date could become a subscriber.
- A spreadsheet's durations, as fractions of a day, all counted as 0 s.
- A partition whose column begins with an underscore was passed over.
- An IMEI with a label, as 5G and IMS write it, was hashed as a name.

A column `date` is not joined to a time of day unasked. It may be the day of the bill.
