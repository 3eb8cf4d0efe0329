//! A file of calls, whatever its format. The format is told by the first bytes, not by the name.

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use tidewater_model::{Edge, Fields, Time};

use crate::convention::Tally;
use crate::first_times::{FirstTimes, Spoilt};
use crate::lines::{BUFFER_BYTES, Lines};
use crate::mapping::Call;
use crate::parquet::ParquetRows;
use crate::read_ahead::{NextBlock, ReadAhead};
use crate::survey::{Signs, Survey};
use crate::text::TextRows;
use crate::{
    Charset, Convention, Edition, Epoch, Error, Flaw, Mapping, NumberFlaw, Numbering, PLAUSIBLE_TIME_MIN, Partition,
    Preference,
};

/// Where a row is in its file, counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// In a text file, whose header and blank lines count too.
    Line(u64),
    /// In Parquet.
    Row(u64),
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Line(number) => write!(formatter, "line {number}"),
            Self::Row(number) => write!(formatter, "row {number}"),
        }
    }
}

/// One row of a file. In a text file that is one whole line, so a stray quotation mark spoils no other row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// Where it is.
    pub place: Place,
    /// What it says.
    pub call: Result<Edge, Flaw>,
    /// The call's fields, if the mapping names any and the row has any.
    pub fields: Option<Fields>,
    /// Whether it is a last line that may still be being written, so that `call` may be wrong.
    pub is_unfinished: bool,
    /// A hash of the row as it is written, which is the same under every mapping.
    pub fingerprint: u64,
    /// Its own id, if the mapping names a field for that and the row is good. Digits below 2^127 are that number,
    /// and any other text is a hash with the top bit set.
    pub id: Option<u128>,
    /// The id under which a cluster may have it from an import by the [earlier rules](Edition), if that is another.
    pub earlier_id: Option<NonZero<u128>>,
    signs: Signs,
}

impl Row {
    #[inline]
    pub(crate) fn new(place: Place, call: Result<Call, Flaw>, is_unfinished: bool, fingerprint: u64) -> Self {
        let id = call.as_ref().ok().and_then(|call| call.id);
        let (id, earlier_id) = (id.map(|id| id.key), id.and_then(|id| id.earlier_key));
        let fields = call.as_ref().ok().and_then(|call| call.fields);
        let signs = call.as_ref().map(|call| call.signs).unwrap_or_default();
        Self { place, call: call.map(|call| call.edge), fields, is_unfinished, fingerprint, id, earlier_id, signs }
    }
}

/// What must be known of a text file, where it does not say so itself.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    /// The columns of CSV that has no header.
    pub columns: Option<Vec<String>>,
    /// By default UTF-8, or what a byte-order mark says.
    pub charset: Option<Charset>,
}

/// The rows of one file, in order. They are decoded ahead, on all cores.
pub struct CallFile {
    /// With `None` for each line that is no row.
    rows: ReadAhead<Option<Row>>,
    lines_skipped: u64,
    first_times: FirstTimes,
    /// Of the first good row, by which the times are judged.
    first_place: Option<Place>,
    survey: Survey,
    /// Shares its offset with the reader's own handle.
    file: File,
    /// These three open the file a second time, if its convention is needed.
    path: PathBuf,
    mapping: Mapping,
    layout: Layout,
    convention: Option<Convention>,
    /// Whether it is yet to be seen if digits that are read as a national number are ids.
    may_be_ids: bool,
}

impl CallFile {
    /// Opens CSV or JSON lines, which may be compressed with gzip or zstd or come through a pipe, or Parquet.
    pub fn open(path: &Path, mapping: &Mapping, layout: &Layout) -> Result<Self, Error> {
        let file = File::open(path)?;
        let mut mapping = Mapping { partition: Partition::of(path, mapping), ..mapping.clone() };
        let judges_times = mapping.edition == Edition::Present && mapping.needs_times;
        if !judges_times {
            mapping.time_format.epoch.get_or_insert(Epoch::Utc);
        }
        let (blocks, lines_skipped) = blocks_of(&file, &mapping, layout)?;
        let preference = mapping.if_ambiguous;
        Ok(Self {
            rows: ReadAhead::start(blocks, move |block, index| block.row(index, preference))?,
            lines_skipped,
            first_times: if judges_times { FirstTimes::Unseen } else { FirstTimes::Trusted },
            first_place: None,
            survey: Survey::default(),
            file,
            path: path.into(),
            may_be_ids: mapping.edition == Edition::Present && preference != Some(Preference::National),
            mapping,
            layout: layout.clone(),
            convention: None,
        })
    }

    /// The next row. An error means that the file cannot be used, and may come in place of its end.
    ///
    /// The first ambiguous number has the whole file read for its [`Convention`], so other files do not pay for that.
    #[inline]
    pub fn next_row(&mut self) -> Result<Option<Row>, Error> {
        let mut row = loop {
            match self.rows.next()? {
                Some(Some(row)) => break row,
                Some(None) => self.lines_skipped += 1,
                None => return self.judge_whole().map(|()| None),
            }
        };
        if row.call.as_ref().is_err_and(Flaw::is_ambiguous) && self.convention.is_none() {
            row = self.read_again_by_convention()?.unwrap_or(row);
        }
        if let Err(flaw) = &row.call
            && (matches!(flaw, Flaw::OtherHeader | Flaw::NoSpareCell) || flaw.is_of_options())
            && !row.is_unfinished
        {
            return Err(Error::Row(row.place, flaw.clone()));
        }
        if let Some(end) = row.signs.national_end.filter(|_| self.may_be_ids && !row.is_unfinished) {
            self.ensure_no_export(row.place, end)?;
        }
        if self.mapping.edition == Edition::Earlier {
            row.id = row.earlier_id.take().map(NonZero::get).or(row.id);
        }
        if let Ok(Edge { time, .. }) = row.call
            && self.first_times.doubts(time)
        {
            self.check_time(&mut row, time)?;
        }
        if !self.mapping.fields.is_empty() && row.call.is_ok() && self.mapping.edition == Edition::Present {
            self.survey.add(row.signs);
        }
        Ok(Some(row))
    }

    #[cold]
    fn check_time(&mut self, row: &mut Row, time: Time) -> Result<(), Error> {
        let first_place = *self.first_place.get_or_insert(row.place);
        // Half of a time could pass for a day, and must not refuse the rows above it.
        if row.is_unfinished && !matches!(self.first_times, FirstTimes::Real { .. }) {
            return Ok(());
        }
        let check =
            |times: &mut _| self.rows.last_record().map_or(Ok(()), |(block, at)| block.check_time(at, time, times));
        let is_first = matches!(self.first_times, FirstTimes::Unseen);
        let mut verdict = check(&mut self.first_times);
        let is_odd = verdict.is_err() || matches!(self.first_times, FirstTimes::Doubtful { .. });
        if is_first && is_odd && time < PLAUSIBLE_TIME_MIN && self.has_real_times() {
            self.first_times = FirstTimes::Real { grain: 1 };
            verdict = check(&mut self.first_times);
        }
        match verdict {
            Ok(()) => {}
            Err(Spoilt::Row(flaw)) => *row = Row::new(row.place, Err(flaw), row.is_unfinished, row.fingerprint),
            Err(Spoilt::File(flaw)) => return Err(Error::Row(first_place, flaw)),
        }
        Ok(())
    }

    /// Whether real times soon follow a first one that is not, which is then only a bad row.
    fn has_real_times(&self) -> bool {
        const ROWS_MAX: usize = 10_000;
        let is_file = self.file.metadata().is_ok_and(|metadata| metadata.is_file());
        let Some(Ok(again)) = is_file.then(|| Self::open(&self.path, &self.mapping, &self.layout)) else {
            return false;
        };
        let mut again = Self { first_times: FirstTimes::Trusted, ..again };
        let rows = std::iter::from_fn(|| again.next_row().ok()?);
        rows.take(ROWS_MAX).any(|row| row.call.is_ok_and(|call| call.time >= PLAUSIBLE_TIME_MIN))
    }

    fn judge_whole(&self) -> Result<(), Error> {
        if let Some(place) = self.first_place {
            self.first_times.finish().map_err(|flaw| Error::Row(place, flaw))?;
        }
        self.survey.check(&self.mapping.fields)
    }

    /// How the file writes bare numbers, if a row so far has raised the question.
    pub fn convention(&self) -> Option<Convention> {
        self.convention
    }

    /// Takes what an earlier reading found, so that rows which were appended since cannot change how the others are read.
    pub fn follow(&mut self, convention: Convention) {
        self.convention = Some(convention);
        self.rows.decode_rest_with(move |block, index| block.row(index, convention.preference()));
    }

    #[cold]
    fn read_again_by_convention(&mut self) -> Result<Option<Row>, Error> {
        let convention = self.find_convention()?;
        self.follow(convention);
        Ok(self.rows.last_record().and_then(|(block, index)| block.row(index, convention.preference())))
    }

    /// Reads national numbers as such even if the file looks like an export, as whoever has judged it before may.
    pub fn trust_numbers(&mut self) {
        self.may_be_ids = false;
    }

    /// Reading them as ids instead would misread a switch that writes a few local numbers as they were dialled.
    #[cold]
    fn ensure_no_export(&mut self, place: Place, end: u8) -> Result<(), Error> {
        if self.tally(Tally::rules_out_ids)?.suggests_ids() {
            let field = [&self.mapping.src, &self.mapping.dst][usize::from(end)].clone();
            return Err(Error::Row(place, Flaw::Invalid { field, expected: NumberFlaw::MayBeId.expected() }));
        }
        self.trust_numbers();
        Ok(())
    }

    fn find_convention(&self) -> Result<Convention, Error> {
        let tally = self.tally(|tally| tally.convention() == Convention::Mixed)?;
        Ok(if self.mapping.edition == Edition::Earlier { tally.earlier_convention() } else { tally.convention() })
    }

    /// The clues of the whole file, or as many as settle a question. A pipe has none.
    fn tally(&self, is_settled: impl Fn(&Tally) -> bool) -> Result<Tally, Error> {
        if !self.file.metadata()?.is_file() {
            return Ok(Tally::default());
        }
        // Only the rows' fields are wanted, so the calls are made in the cheapest way.
        let cheap = Mapping { numbering: Numbering::PaddedIds, needs_times: false, ..self.mapping.clone() };
        let (blocks, _) = blocks_of(&File::open(&self.path)?, &cheap, &self.layout)?;
        let numbering = self.mapping.numbering;
        let mut whole = ReadAhead::start(blocks, move |block, index| {
            // Half of a number could pass for one of the other kind.
            let is_whole = block.row(index, None).is_some_and(|row| !row.is_unfinished);
            if is_whole { block.clues(index, numbering) } else { [None; 2] }
        })?;
        let mut tally = Tally::default();
        while let Some(clues) = whole.next()?.filter(|_| !is_settled(&tally)) {
            clues.into_iter().flatten().for_each(|clue| tally.add(clue));
        }
        Ok(tally)
    }

    /// The last row that was returned, as it is written. Of Parquet, only the columns that are read.
    pub fn text(&self) -> String {
        self.rows.last_record().map(|(block, index)| block.text(index)).unwrap_or_default()
    }

    /// The last second that one of its times stands for, if it writes them only to the minute, the hour or the day. The first
    /// row shows that, unless the others are `apart` by less: some leave out only those seconds that are 0.
    pub fn end_of(&self, time: Time, apart: Time) -> Time {
        match self.first_times {
            FirstTimes::Real { grain } if apart >= grain.min(3_600) => self.mapping.time_format.end_of(time, grain),
            _ => time,
        }
    }

    /// How many lines so far were no rows: titles, comments, repeated headers and rows of empty cells.
    pub fn lines_skipped(&self) -> u64 {
        self.lines_skipped
    }

    /// About how many of the file's bytes have been read.
    pub fn bytes_read(&mut self) -> u64 {
        self.file.stream_position().unwrap_or(0)
    }
}

/// Whether a file has nothing but white space, once it is unpacked. Warehouses write such a part where they have no rows.
pub fn is_blank_file(path: &Path) -> bool {
    const BYTES_MAX: u64 = 1024;
    let has_line = || Lines::new(BufReader::new(File::open(path)?), None)?.advance();
    // Whoever reads it reports what is wrong with it.
    path.metadata().is_ok_and(|metadata| metadata.len() <= BYTES_MAX) && matches!(has_line(), Ok(false))
}

/// A file's blocks, and how many lines came before the first.
fn blocks_of(mut file: &File, mapping: &Mapping, layout: &Layout) -> Result<(NextBlock, u64), Error> {
    let mut input = BufReader::with_capacity(BUFFER_BYTES, file.try_clone()?);
    if input.fill_buf()?.starts_with(b"PAR1") && file.rewind().is_ok() {
        let mut rows = ParquetRows::open(file.try_clone()?, mapping)?;
        return Ok((Box::new(move || rows.next_block()), 0));
    }
    let lines = Lines::new(input, layout.charset)?;
    let (mut rows, lines_skipped) = TextRows::open(lines, mapping, layout.columns.as_deref())?;
    Ok((Box::new(move || rows.next_block()), lines_skipped))
}
