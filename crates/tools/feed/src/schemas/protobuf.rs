//! Protobuf as JSON, under the names that its `.proto` file has.
//!
//! Protobuf leaves a plain field out when it is 0, false or empty. That is its value all the same, as with the duration
//! of a missed call, but it is [`marked`], since it may also be one that its producer no longer fills. Only a field that can
//! be unset is null.

use std::collections::BTreeMap;

use apache_avro::BigDecimal;
use jiff::{SignedDuration, Timestamp};
use prost_reflect::prost::encoding::decode_varint;
use prost_reflect::prost_types::field_descriptor_proto::Type;
use prost_reflect::prost_types::{self, DescriptorProto, EnumDescriptorProto, FileDescriptorProto};
use prost_reflect::{
    DescriptorPool, DynamicMessage, FileDescriptor, Kind, MapKey, MessageDescriptor, ReflectMessage, Value,
};

use tidewater_records::marked;

use super::json::Json;
use super::registry::Document;

const OWN_NAME: &str = "(the records' schema)";
/// A registry has the files of these packages built in, and does not serve them.
const BUILT_IN: [&str; 2] = ["confluent.type.", "google.type."];
const BUILT_IN_ENUMS: [&str; 3] = ["google.type.CalendarPeriod", "google.type.DayOfWeek", "google.type.Month"];
/// What stands in for their messages. One whose insides are not known is an empty object, which no field of a call takes.
const STAND_INS: (&str, &str) = (
    "(the built-in types)",
    "syntax = 'proto3'; package built_in; message Unread {} message Decimal { bytes value = 1; int32 scale = 3; }",
);

pub(super) struct Protobuf(FileDescriptor);

impl Protobuf {
    /// Each of the `referenced` comes after those that it imports, with the name by which it is imported.
    pub fn new(own: &Document, referenced: &[(String, Document)]) -> Result<Self, Box<dyn std::error::Error>> {
        let mut pool = DescriptorPool::global();
        pool.add_file_descriptor_proto(protox_parse::parse(STAND_INS.0, STAND_INS.1)?)?;
        for (name, document) in referenced.iter().map(|(name, it)| (&**name, it)).chain([(OWN_NAME, own)]) {
            if pool.get_file_by_name(name).is_some() {
                continue;
            }
            let mut file = protox_parse::parse(name, &document.schema)?;
            for import in &file.dependency {
                if pool.get_file_by_name(import).is_none() {
                    let empty = FileDescriptorProto { name: Some(import.clone()), ..FileDescriptorProto::default() };
                    pool.add_file_descriptor_proto(empty)?;
                }
            }
            file.dependency.push(STAND_INS.0.into());
            (file.options, file.source_code_info, file.service, file.extension) = Default::default();
            file.message_type.iter_mut().for_each(|message| simplify(message, &pool));
            file.enum_type.iter_mut().for_each(simplify_enum);
            pool.add_file_descriptor_proto(file)?;
        }
        Ok(Self(pool.get_file_by_name(OWN_NAME).ok_or("it has no file")?))
    }

    /// The body begins with the way to its message among those of the file: a count of indexes, where none means the first.
    pub fn json(&self, mut body: &[u8]) -> Option<Vec<u8>> {
        let mut next = || decode_varint(&mut body).ok().filter(|zigzag| zigzag % 2 == 0).map(|it| (it / 2) as usize);
        let count = next()?;
        let mut descriptor = self.0.messages().nth(if count == 0 { 0 } else { next()? })?;
        for _ in 1..count {
            descriptor = nested(&descriptor, next()?)?;
        }
        let mut json = Json::default();
        write_message(&mut json, &DynamicMessage::decode(descriptor.clone(), body).ok()?)?;
        json.name_type(descriptor.name(), descriptor.full_name()).map(|()| json.0)
    }
}

/// A map is a nested message too. Confluent's Python counts those, and a producer that goes by the file's text would not.
/// So an index is refused if it could mean either of two messages.
fn nested(outer: &MessageDescriptor, index: usize) -> Option<MessageDescriptor> {
    let with_maps = outer.child_messages().nth(index).filter(|it| !it.is_map_entry());
    match (with_maps, outer.child_messages().filter(|it| !it.is_map_entry()).nth(index)) {
        (Some(one), Some(other)) if one != other => None,
        (one, other) => one.or(other),
    }
}

/// Takes out what needs the files that a registry does not serve: custom options, and the insides of their types.
fn simplify(message: &mut DescriptorProto, pool: &DescriptorPool) {
    message.extension.clear();
    message.options.iter_mut().for_each(|it| it.uninterpreted_option.retain(is_standard));
    message.oneof_decl.iter_mut().for_each(|it| it.options = None);
    for field in &mut message.field {
        field.options.iter_mut().for_each(|it| it.uninterpreted_option.retain(is_standard));
        let name = field.type_name().trim_start_matches('.');
        let is_known = pool.get_message_by_name(name).is_some() || pool.get_enum_by_name(name).is_some();
        if !is_known && BUILT_IN.iter().any(|package| name.starts_with(package)) {
            let (kind, stand_in) = match name {
                _ if BUILT_IN_ENUMS.contains(&name) => (Type::Int32, None),
                "confluent.type.Decimal" => (Type::Message, Some(".built_in.Decimal".into())),
                _ => (Type::Message, Some(".built_in.Unread".into())),
            };
            field.set_type(kind);
            field.type_name = stand_in;
        }
    }
    message.nested_type.iter_mut().for_each(|message| simplify(message, pool));
    message.enum_type.iter_mut().for_each(simplify_enum);
}

fn simplify_enum(declared: &mut EnumDescriptorProto) {
    declared.options.iter_mut().for_each(|it| it.uninterpreted_option.retain(is_standard));
    declared.value.iter_mut().for_each(|it| it.options = None);
}

fn is_standard(option: &prost_types::UninterpretedOption) -> bool {
    option.name.iter().all(|part| !part.is_extension)
}

fn write_message(json: &mut Json, message: &DynamicMessage) -> Option<()> {
    let descriptor = message.descriptor();
    let parts = || Some((message.get_field_by_number(1)?.as_i64()?, message.get_field_by_number(2)?.as_i32()?));
    match descriptor.full_name() {
        "google.protobuf.Timestamp" if let Some(Ok(time)) = parts().map(|it| Timestamp::new(it.0, it.1)) => {
            json.text(time)
        }
        "google.protobuf.Duration" if let Some((seconds, nanoseconds)) = parts() => {
            json.text(SignedDuration::from_secs(seconds).saturating_add(SignedDuration::from_nanos(nanoseconds.into())))
        }
        "confluent.type.Decimal" | "built_in.Decimal" => {
            let (digits, scale) = (message.get_field_by_number(1)?, message.get_field_by_number(3)?.as_i32()?);
            let digits = Some(&digits.as_bytes()?[..]).filter(|it| !it.is_empty()).unwrap_or(&[0]);
            json.decimal(&BigDecimal::new(apache_avro::Decimal::new(digits).ok()?.into(), scale.into()))
        }
        _ if descriptor.parent_file().name() == "google/protobuf/wrappers.proto" => {
            let field = descriptor.get_field(1)?;
            write(json, &message.get_field(&field), &field.kind())
        }
        _ => {
            let fields = Vec::from_iter(descriptor.fields());
            json.object(fields.iter().map(|field| (field.name(), field)), |json, field| {
                let has_default = field.field_descriptor_proto().default_value.is_some();
                let (value, kind) = (message.get_field(field), field.kind());
                match &*value {
                    _ if message.has_field(field) => write(json, &value, &kind),
                    _ if field.supports_presence() && !has_default => json.plain(&()),
                    &Value::EnumNumber(number) => write_enum(json, number, &kind, false),
                    Value::Bool(false) => json.plain(&marked(false, ["false"])),
                    Value::I32(0) | Value::I64(0) | Value::U32(0) | Value::U64(0) => json.plain(&marked(false, ["0"])),
                    Value::F32(0.0) | Value::F64(0.0) => json.plain(&marked(false, ["0.0"])),
                    _ => write(json, &value, &kind),
                }
            })
        }
    }
}

fn write(json: &mut Json, value: &Value, kind: &Kind) -> Option<()> {
    match value {
        Value::Bool(value) => json.plain(value),
        Value::I32(value) => json.plain(value),
        Value::I64(value) => json.plain(value),
        Value::U32(value) => json.plain(value),
        Value::U64(value) => json.plain(value),
        Value::F32(value) => json.float(*value),
        Value::F64(value) => json.plain(value),
        Value::String(text) => json.plain(text),
        Value::Bytes(bytes) => json.bytes(bytes),
        &Value::EnumNumber(number) => write_enum(json, number, kind, true),
        Value::Message(message) => write_message(json, message),
        Value::List(values) => json.array(values, |json, value| write(json, value, kind)),
        Value::Map(values) => {
            let kind = kind.as_message()?.map_entry_value_field().kind();
            let members = BTreeMap::from_iter(values.iter().map(|(key, value)| (name_of(key), value)));
            json.object(members, |json, value| write(json, value, &kind))
        }
    }
}

/// With `allow_alias` a value has several names, and its producer may know it by any.
fn write_enum(json: &mut Json, number: i32, kind: &Kind, is_sent: bool) -> Option<()> {
    let declared = &kind.as_enum()?.enum_descriptor_proto().value;
    let names = Vec::from_iter(declared.iter().filter(|it| it.number() == number).map(|it| it.name()));
    match names[..] {
        [] => json.plain(&number),
        [name] if is_sent => json.plain(name),
        _ => json.plain(&marked(is_sent, names)),
    }
}

fn name_of(key: &MapKey) -> String {
    match key {
        MapKey::Bool(key) => key.to_string(),
        MapKey::I32(key) => key.to_string(),
        MapKey::I64(key) => key.to_string(),
        MapKey::U32(key) => key.to_string(),
        MapKey::U64(key) => key.to_string(),
        MapKey::String(key) => key.clone(),
    }
}
