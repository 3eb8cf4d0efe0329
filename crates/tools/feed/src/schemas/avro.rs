//! Avro as JSON. A union is its value alone, and a logical type is spelt out, so that it needs no option for its unit.

use std::collections::BTreeMap;

use apache_avro::reader::datum::GenericDatumReader;
use apache_avro::schema::ResolvedSchema;
use apache_avro::types::Value;
use apache_avro::{AvroResult, BigDecimal, Schema, validator};
use jiff::tz::Offset;
use jiff::{SignedDuration, Timestamp};

use super::json::{Json, TEXT_BYTES_MAX};
use super::registry::Document;

const MILLISECOND: i128 = 1_000_000;
const MICROSECOND: i128 = 1_000;
const DAY: i128 = 86_400_000 * MILLISECOND;

pub(super) struct Avro {
    root: &'static Schema,
    names: ResolvedSchema<'static>,
    reader: GenericDatumReader<'static>,
}

impl Avro {
    /// Each of the `referenced` comes after those that it refers to.
    pub fn new(own: &Document, referenced: &[(String, Document)]) -> Result<Self, Box<dyn std::error::Error>> {
        apache_avro::util::max_allocation_bytes(TEXT_BYTES_MAX);
        AnyName::allow();
        let simplified = |document: &Document| {
            let mut schema = serde_json::from_str(&document.schema)?;
            simplify(&mut schema);
            serde_json::to_string(&schema)
        };
        let others = referenced.iter().map(|(_, it)| simplified(it)).collect::<Result<Vec<_>, _>>()?;
        let (root, others) = Schema::parse_str_with_list(&simplified(own)?, others)?;
        // The reader borrows them, and a feed keeps each id's until it ends.
        let (root, others): (&Schema, &[Schema]) = (Box::leak(Box::new(root)), others.leak());
        let names = ResolvedSchema::new_with_schemata(others.iter().chain([root]).collect())?;
        let reader = GenericDatumReader::builder(root).resolved_writer_schemata(names.clone()).build()?;
        Ok(Self { root, names, reader })
    }

    pub fn json(&self, mut body: &[u8]) -> Option<Vec<u8>> {
        // Bytes that are left over show that another schema wrote them.
        let value = self.reader.read_value(&mut body).ok().filter(|_| body.is_empty())?;
        let mut json = Json::default();
        self.write_with_type(&mut json, &value, self.root).map(|()| json.0)
    }

    /// For a whole record, and for what may be one of several kinds of record.
    fn write_with_type(&self, json: &mut Json, value: &Value, schema: &Schema) -> Option<()> {
        match (value, schema) {
            (Value::Union(index, value), Schema::Union(union)) => {
                self.write_with_type(json, value, union.variants().get(*index as usize)?)
            }
            (Value::Record(_), _) => {
                self.write(json, value, schema)?;
                schema.name().map_or(Some(()), |name| json.name_type(name.name(), &name.fullname(None)))
            }
            _ => self.write(json, value, schema),
        }
    }

    fn write(&self, json: &mut Json, value: &Value, schema: &Schema) -> Option<()> {
        let local = |nanoseconds| Timestamp::from_nanosecond(nanoseconds).ok().map(|it| Offset::UTC.to_datetime(it));
        let instant = |nanoseconds| Timestamp::from_nanosecond(nanoseconds).ok();
        match (value, schema) {
            (_, Schema::Ref { name }) => self.write(json, value, self.names.get_names().get(name)?),
            (Value::Union(..), Schema::Union(union))
                if union.variants().iter().filter_map(Schema::name).count() > 1 =>
            {
                self.write_with_type(json, value, schema)
            }
            (Value::Union(index, value), Schema::Union(union)) => {
                self.write(json, value, union.variants().get(*index as usize)?)
            }
            (Value::Record(values), Schema::Record(record)) => {
                let members = values.iter().zip(&record.fields).map(|((name, value), field)| (name, (value, field)));
                json.object(members, |json, (value, field)| self.write(json, value, &field.schema))
            }
            (Value::Array(values), Schema::Array(array)) => {
                json.array(values, |json, it| self.write(json, it, &array.items))
            }
            (Value::Map(values), Schema::Map(map)) => {
                json.object(BTreeMap::from_iter(values), |json, it| self.write(json, it, &map.types))
            }
            (Value::Decimal(unscaled), Schema::Decimal(decimal)) => {
                json.decimal(&BigDecimal::new(unscaled.clone().into(), decimal.scale.try_into().ok()?))
            }
            (Value::Union(..) | Value::Record(_) | Value::Array(_) | Value::Map(_) | Value::Decimal(_), _) => None,
            (Value::BigDecimal(decimal), _) => json.decimal(decimal),
            (Value::Null, _) => json.plain(&()),
            (Value::Boolean(value), _) => json.plain(value),
            (Value::Int(value), _) => json.plain(value),
            (Value::Long(value), _) => json.plain(value),
            (Value::Float(value), _) => json.float(*value),
            (Value::Double(value), _) => json.plain(value),
            (Value::Bytes(bytes) | Value::Fixed(_, bytes), _) => json.bytes(bytes),
            (Value::String(text) | Value::Enum(_, text), _) => json.plain(text),
            (Value::Uuid(uuid), _) => json.text(uuid),
            (&Value::Date(days), _) => spell(json, days, |it| Some(local(it * DAY)?.date())),
            (&Value::TimeMillis(count), _) => spell(json, count, |it| time_of_day(it * MILLISECOND)),
            (&Value::TimeMicros(count), _) => spell(json, count, |it| time_of_day(it * MICROSECOND)),
            (&Value::TimestampMillis(count), _) => spell(json, count, |it| instant(it * MILLISECOND)),
            (&Value::TimestampMicros(count), _) => spell(json, count, |it| instant(it * MICROSECOND)),
            (&Value::TimestampNanos(count), _) => spell(json, count, instant),
            (&Value::LocalTimestampMillis(count), _) => spell(json, count, |it| local(it * MILLISECOND)),
            (&Value::LocalTimestampMicros(count), _) => spell(json, count, |it| local(it * MICROSECOND)),
            (&Value::LocalTimestampNanos(count), _) => spell(json, count, local),
            (Value::Duration(length), _) => {
                let [months, days, milliseconds] =
                    [u32::from(length.months()), length.days().into(), length.millis().into()];
                let fixed =
                    SignedDuration::from_hours(24 * i64::from(days)) + SignedDuration::from_millis(milliseconds.into());
                if months == 0 { json.text(fixed) } else { json.text(format_args!("P{months}M")) }
            }
        }
    }
}

/// A count that is out of range spoils only its own field, which may be one that nobody reads.
fn spell<T: std::fmt::Display>(
    json: &mut Json,
    count: impl Into<i128>,
    time: impl Fn(i128) -> Option<T>,
) -> Option<()> {
    match time(count.into()) {
        Some(time) => json.text(time),
        None => json.plain("out of range"),
    }
}

fn time_of_day(nanoseconds: i128) -> Option<jiff::civil::Time> {
    let instant = Timestamp::from_nanosecond(nanoseconds).ok().filter(|_| (0..DAY).contains(&nanoseconds))?;
    Some(Offset::UTC.to_datetime(instant).time())
}

/// Takes out what plays no part in reading a record by the schema that wrote it. Registries do not check those parts, and
/// the library would refuse the schema for them.
fn simplify(schema: &mut serde_json::Value) {
    match schema {
        serde_json::Value::Object(members) => {
            let is_uuid_text = members.get("type").is_some_and(|it| it == "string");
            members.retain(|name, _| match &**name {
                "default" | "aliases" | "doc" | "order" => false,
                "logicalType" => !is_uuid_text,
                _ => true,
            });
            members.values_mut().for_each(simplify);
        }
        serde_json::Value::Array(elements) => elements.iter_mut().for_each(simplify),
        _ => {}
    }
}

/// Takes any name, as registries and their clients do: Debezium's namespaces have hyphens, and columns have accents.
struct AnyName;

impl AnyName {
    /// It holds for the whole process, and only the first call counts.
    fn allow() {
        drop(validator::set_schema_name_validator(Box::new(Self)));
        drop(validator::set_schema_namespace_validator(Box::new(Self)));
        drop(validator::set_enum_symbol_name_validator(Box::new(Self)));
        drop(validator::set_record_field_name_validator(Box::new(Self)));
    }
}

impl validator::SchemaNameValidator for AnyName {
    /// Returns where the name begins after its namespace.
    fn validate(&self, name: &str) -> AvroResult<usize> {
        Ok(name.rfind('.').map_or(0, |dot| dot + 1))
    }
}

impl validator::SchemaNamespaceValidator for AnyName {
    fn validate(&self, _: &str) -> AvroResult<()> {
        Ok(())
    }
}

impl validator::EnumSymbolNameValidator for AnyName {
    fn validate(&self, _: &str) -> AvroResult<()> {
        Ok(())
    }
}

impl validator::RecordFieldNameValidator for AnyName {
    fn validate(&self, _: &str) -> AvroResult<()> {
        Ok(())
    }
}
