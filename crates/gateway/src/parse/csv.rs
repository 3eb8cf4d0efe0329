//! Updates as CSV.

use csv::{ByteRecord, ReaderBuilder};
use tidewater_model::Batch;

use super::{Builder, Clock, Fault, Fields, Subscribers};
use crate::refusal::Refusal;

const HEADER: &str = "source,seq,op,src,dst,weight,time";

pub fn parse(body: &[u8], clock: Clock, subscribers: &mut Subscribers) -> Result<Batch, Refusal> {
    let mut reader = ReaderBuilder::new().has_headers(false).flexible(true).from_reader(body);
    let mut record = ByteRecord::new();
    let mut read = |record: &mut ByteRecord| reader.read_byte_record(record).map_err(Refusal::malformed);
    if !read(&mut record)? || !record.iter().eq(HEADER.split(',').map(str::as_bytes)) {
        return Err(Refusal::malformed(format!("the first line must be the header {HEADER}")));
    }
    let mut builder = Builder::new(clock, subscribers);
    while read(&mut record)? {
        builder.push(fields(&record))?;
    }
    Ok(builder.batch)
}

fn fields(record: &ByteRecord) -> Result<Fields<'_>, Fault> {
    if record.len() != 7 {
        return Err(Fault::Shape(format!("it has {} fields, but needs all 7 of {HEADER}", record.len())));
    }
    let [source, seq, op, src, dst, weight, time] = std::array::from_fn(|index| &record[index]);
    Ok(Fields { source, seq, op, src, dst, weight, time })
}
