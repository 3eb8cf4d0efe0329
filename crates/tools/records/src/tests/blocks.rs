//! Files of many blocks, which are decoded side by side.

use super::*;
use crate::read_ahead::BLOCK_ROWS;

const LINES: u64 = 20 * BLOCK_ROWS as u64;

#[test]
fn rows_keep_their_order_places_and_text_and_damage_is_reported_after_the_rows_before_it() {
    let line = |number: u64| match number % 7 {
        0 => String::new(),
        1 => "src,dst,time".into(),
        2 => format!("{number},bad,1700000000"),
        _ => format!("{number},1,1700000000"),
    };
    let packed = gzip(&String::from_iter((1..=LINES).map(|number| line(number) + "\n")));
    let cut_short = file_of(&packed[..packed.len() - 1]);
    let mut file = CallFile::open(cut_short.path(), &Mapping::default(), &Layout::default()).unwrap();
    for number in (1..=LINES).filter(|number| number % 7 > 1) {
        let Row { place, call, .. } = file.next_row().unwrap().unwrap();
        let caller = (number % 7 > 2).then_some(number);
        assert_eq!((place, call.ok().map(|call| call.src), file.text()), (Place::Line(number), caller, line(number)));
        assert_eq!(file.lines_skipped(), number / 7);
    }
    assert!(matches!(file.next_row(), Err(Error::Io(_))));
}

#[test]
fn a_convention_also_settles_the_rows_that_had_been_read_ahead() {
    let caller = |number: u64| if number % 1000 == 999 { 6_598_765_432_u64 } else { 2_125_550_100 + number % 2 };
    let rows = String::from_iter((0..LINES).map(|number| format!("{},4155550112,1700000000\n", caller(number))));
    let written = file_of(format!("src,dst,time\n{rows}"));
    let mapping = Mapping { numbering: "US".parse().unwrap(), ..Mapping::default() };
    let mut file = CallFile::open(written.path(), &mapping, &Layout::default()).unwrap();
    for number in 0..LINES {
        assert_eq!(file.next_row().unwrap().unwrap().call.unwrap().src, 10_000_000_000 + caller(number));
    }
    assert_eq!((file.next_row().unwrap(), file.convention()), (None, Some(crate::Convention::National)));
}
