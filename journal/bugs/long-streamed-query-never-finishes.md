# A streamed query that is silent for a minute never finishes

**Found by** an independent tester (a model), reading the code of downloads.

**How it showed.** `query --stream --out FILE.parquet` failed after 61 s with "the export stalled", on a sound cluster.

**Cause.** Parquet sends nothing until a row group is full, and CSV nothing until a row matches. The client took a minute's silence for a lost gateway.

**Fix.** After each silent minute of a query, the client probes the gateway, and waits on if that answers. The gateway ends the stream itself if a worker is silent, and TCP's keepalives find a lost connection. Shorter row groups would have mended only Parquet.

**Test.** `a_silent_query_is_waited_for_while_its_gateway_answers`. Only the tester's script showed the failure.
