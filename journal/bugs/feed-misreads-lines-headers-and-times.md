# A feed misread records of several lines, new headers, and times under other names

**Found by** a tester of the clients, on real processes.

| Script | Cause | Fix |
|---|---|---|
| `where_drops_records_of_several_lines`, `record_of_two_lines_is_a_dead_letter` | A record was first tried as one row. Spaces as the separator pass over the ends of lines, so that could succeed, and be left out or be a bad row | CSV with a line's end outside quotation marks is never one row |
| `feed_reads_on_past_a_header_in_another_order` | Only files were held against their later headers | The feed applies what was sent before such a header, and stops. Within a record, the rows below one are bad |
| `restart_passes_the_stop_for_a_renamed_weight` | A restarted feed had seen no record with the old name | It looks at the records before its place, for the weight too |
| `feed_dates_calls_by_kafka_beside_their_own_time` | Names were not divided at capitals, and only Unix times and RFC 3339 were known by their values | Both are, and so is a date in any order with a time of day |
| `where_drops_a_whole_batch_past_its_guard` | The wait at 1,000 records never holds a batch that has a call | It still does not, but [nothing that is left out is lost](../taking-what-was-left-out.md) |

**Tests.** `lines_are_read_the_same_in_one_record_as_in_several`, `no_row_is_read_below_a_header_with_other_columns`, `a_timestamp_never_stands_in_unasked_for_a_time_that_a_record_has`, and on real processes `a_header_in_another_order_stops_a_feed` and `a_restart_does_not_pass_a_renamed_weight`.

**Cost.** A feed of JSON without weights reads up to 10,000 more records once when it starts. More topics without `time` need `--time` or `--kafka-time`.

**What is left.** If a file's lines are spread over several partitions, some may be read before the partition that has their header, or after the options have been changed. Kafka keeps no order between partitions.
