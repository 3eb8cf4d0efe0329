//! Updates as CSV.

use csv::{ByteRecord, ReaderBuilder};
use tidewater_model::Batch;

use super::{Builder, CallFields, Clock, Fault, Fields, Subscribers};
use crate::refusal::Refusal;

const HEADER: &str = "source,seq,op,src,dst,weight,time";
const HEADER_COLUMNS: usize = 7;
const HEADER_WITH_FIELDS: &str = "source,seq,op,src,dst,weight,time,duration,kind,answered,imei,cell";

pub fn parse(body: &[u8], clock: Clock, subscribers: &mut Subscribers) -> Result<Batch, Refusal> {
    let mut reader = ReaderBuilder::new().has_headers(false).flexible(true).from_reader(body);
    let mut record = ByteRecord::new();
    let mut read = |record: &mut ByteRecord| reader.read_byte_record(record).map_err(Refusal::malformed);
    read(&mut record)?;
    let is_first_line = |header: &&str| record.iter().eq(header.split(',').map(str::as_bytes));
    let Some(header) = [HEADER, HEADER_WITH_FIELDS].into_iter().find(is_first_line) else {
        return Err(Refusal::malformed(format!("the first line must be the header {HEADER} or {HEADER_WITH_FIELDS}")));
    };
    let columns = record.len();
    let mut builder = Builder::new(clock, subscribers);
    while read(&mut record)? {
        builder.push(fields(&record, header, columns))?;
    }
    Ok(builder.batch)
}

fn fields<'a>(record: &'a ByteRecord, header: &str, columns: usize) -> Result<Fields<'a>, Fault> {
    // The library takes all that follows a stray quotation mark for one field, and a handset or a cell may be any text.
    if record.iter().skip(HEADER_COLUMNS).flatten().any(|byte| b"\r\n".contains(byte)) {
        return Err(Fault::Shape("a quotation mark is not closed on its line; a field may hold no line break".into()));
    }
    if record.len() != columns {
        return Err(Fault::Shape(format!("it has {} fields, but needs all {columns} of {header}", record.len())));
    }
    let [source, seq, op, src, dst, weight, time, call @ ..]: [_; 12] =
        std::array::from_fn(|index| record.get(index).unwrap_or_default());
    Ok(Fields { source, seq, op, src, dst, weight, time, call: CallFields(call) })
}
