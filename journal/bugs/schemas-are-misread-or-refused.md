# A feed read records by another schema, hashed undecoded bytes, and refused sound schemas

**Found by** the scripts `registry_context_gives_another_schema`, `unread_protobuf_type_becomes_a_handset`, `avro_hyphen_in_namespace_refuses_the_schema` and `avro_unused_default_refuses_the_schema`, and by trials beside them.

| How it showed | Cause | Fix |
|---|---|---|
| Every call was applied backwards | An id was looked up in the default context | It is looked up under the topic's subject, also for a dead letter, and its references in the same context |
| All callers with an unknown IMEI shared a handset | A built-in type became bytes, and any bytes were hashed as a name | Confluent's decimal is decoded. Other such types, short binary values and a number in base64 make a dead letter as a handset or a cell |
| No record of Debezium's topic could apply | The library checks names and defaults, and registries do not | Any name is taken, and what plays no part in reading is taken out first |
| Both halves of a call counted | Two types with the same fields gave the same JSON | A record has the member `$type` |
| A schema stayed unusable until a restart | A reference that was missing for a moment was remembered as a bad schema | The feed waits for it |

**Tests.** In `schemas/tests.rs`: `a_schema_and_its_references_are_those_of_the_subjects_context`, `a_built_in_type_is_decoded_or_is_no_value`, `names_and_defaults_that_a_registry_takes_refuse_no_record` and `a_condition_tells_types_with_the_same_fields_apart`. And `a_number_as_bytes_is_no_handset_and_no_cell`. The registry is a mock, and no real one has been tried.

**Cost.** A schema with references takes one more question, and two for each context. A reference that is gone for good holds the feed until it is put back. A handset or a cell of under 16 binary bytes can no longer be read. Files and writes still take base64 for a name.
