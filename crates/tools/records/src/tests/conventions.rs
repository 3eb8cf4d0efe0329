//! Digits that fit a national reading and an international one, in whole files, lists and topics.

use rlibphonenumber::{PhoneNumber, PhoneNumberFormat};

use super::*;

/// In `US`, these digits are a number in Alabama and one in Singapore.
const BOTH: &str = "6598765432";
const ALABAMA: u64 = 16_598_765_432;
const SINGAPORE: u64 = 6_598_765_432;

fn in_region(region: &str) -> Mapping {
    Mapping { numbering: region.parse().unwrap(), needs_times: false, ..Mapping::default() }
}

fn open(file: &NamedTempFile, mapping: &Mapping) -> CallFile {
    CallFile::open(file.path(), mapping, &Layout::default()).unwrap()
}

/// The callers of a file's rows, with none for an ambiguous one.
fn callers(file: &mut CallFile) -> Vec<Option<u64>> {
    let caller = |row: Row| row.call.inspect_err(|flaw| assert!(flaw.is_ambiguous(), "{flaw}")).ok().map(|it| it.src);
    std::iter::from_fn(|| file.next_row().unwrap()).map(caller).collect()
}

/// Reads the numbers as the callers of a file and as a list, which must agree.
fn read(region: &str, numbers: &[impl AsRef<str>]) -> (Vec<Option<u64>>, Option<Convention>) {
    let lines = |end: &str| String::from_iter(numbers.iter().map(|number| format!("{}{end}\n", number.as_ref())));
    let mapping = in_region(region);
    let file = file_of(format!("src,dst\n{}", lines(",id:1")));
    let mut calls = open(&file, &mapping);
    let found = (callers(&mut calls), calls.convention());
    let list = read_numbers(file_of(lines("")).path(), mapping.numbering, None).unwrap();
    assert_eq!((Vec::from_iter(list.numbers.iter().map(|it| it.reading.by_rule.ok())), list.convention), found);
    found
}

#[test]
fn an_operators_national_file_and_its_export_are_both_read_without_an_option() {
    let mut random = fastrand::Rng::with_seed(4);
    // Valid numbers that begin so and have so many more digits, with their ids.
    let mut numbers_of = |(start, digits): (&str, usize), count| {
        let text = || format!("{start}{}", String::from_iter((0..digits).map(|_| random.digit(10))));
        let valid = |text: String| {
            let number = PhoneNumber::parse(format!("+{text}"), None).ok().filter(PhoneNumber::is_valid)?;
            let id: u64 = number.format_as(PhoneNumberFormat::E164)[1..].parse().unwrap();
            Some((number, id))
        };
        Vec::from_iter(std::iter::repeat_with(text).filter_map(valid).take(count))
    };
    let foreign = [("659", 7), ("452", 7), ("336", 8), ("1", 10), ("519", 8)].map(|it| numbers_of(it, 20)).concat();
    let mut settled_exports = 0;
    for (region, range) in [("US", ("1", 10)), ("IN", ("919", 9)), ("IT", ("393", 9)), ("BR", ("55", 11))] {
        let own = numbers_of(range, 500);
        let bare = Vec::from_iter(own.iter().map(|(number, _)| number.get_national_significant_number().to_string()));
        let (found, convention) = read(region, &bare);
        assert_eq!(convention, Some(Convention::National), "{region}");
        assert_eq!(found, Vec::from_iter(own.iter().map(|&(_, id)| Some(id))), "{region}");

        let ids = Vec::from_iter(foreign.iter().chain(&own).map(|&(_, id)| id));
        let (found, convention) = read(region, &Vec::from_iter(ids.iter().map(u64::to_string)));
        assert_eq!(found, Vec::from_iter(ids.into_iter().map(Some)), "{region}");
        settled_exports += usize::from(convention == Some(Convention::International));
    }
    assert!(settled_exports >= 3, "{settled_exports}");
}

#[test]
fn the_whole_file_decides_wherever_the_ambiguous_number_stands() {
    use Convention::*;
    for (others, expected, convention) in [
        (["2125550111", "4155550112", "+6598765431"].as_slice(), Some(ALABAMA), National),
        // No such area code exists, so the last is read as a number in Denmark, which a forged caller often is.
        (&["2125550111", "4155550112", "4520123456"], Some(ALABAMA), National),
        (&["12125550111", "447400123456", "(212) 555-0111"], Some(SINGAPORE), International),
        (&["2125550111", "4155550112", "447400123456"], None, Mixed),
        // Without the number that has a plus, this would be refused as an export.
        (&["12125550111", "447400123456", "2025550111", "+447400123457"], None, Mixed),
        (&["2125550111", "2125550111", "2125550111"], None, Unknown),
        (&["12125550111", "447400123456", "6598765431"], None, Unknown),
        // These could be the printed ids of Egyptian numbers that are not valid, but an export would have American ones too.
        (&["2025550111", "2025550112"], Some(ALABAMA), National),
        (&["2025550111", "2025550112", "6598765431"], Some(ALABAMA), National),
        (&["2025550111", "2025550112", "6598765431", "12125550111"], None, Mixed),
        (&["2025550111", "6598765431"], None, Unknown),
    ] {
        for place in 0..=others.len() {
            let mut numbers = others.to_vec();
            numbers.insert(place, BOTH);
            let (found, found_convention) = read("US", &numbers);
            assert_eq!((found[place], found_convention), (expected, Some(convention)), "{numbers:?}");
        }
    }
    assert_eq!(read("US", &["2125550111", "447400123456"]).1, None, "nothing is ambiguous, so nothing is read twice");
}

#[test]
fn an_option_or_an_earlier_reading_overrules_the_file_and_half_a_line_shows_nothing() {
    let national = format!("src,dst\n{BOTH},2125550111\n4155550112,2125550111\n");
    let told = Mapping { if_ambiguous: Some(Preference::International), ..in_region("US") };
    assert_eq!(callers(&mut open(&file_of(&national), &told))[0], Some(SINGAPORE));

    let grown = file_of(format!("{national}2125550111,447400123456\n"));
    assert_eq!(callers(&mut open(&grown, &in_region("US")))[0], None);
    let mut again = open(&grown, &in_region("US"));
    again.follow(Convention::National);
    assert_eq!(callers(&mut again)[0], Some(ALABAMA));

    let growing = file_of(format!("{national}2125550111,447400123456"));
    assert_eq!(callers(&mut open(&growing, &in_region("US")))[0], Some(ALABAMA));
}

#[test]
fn parquet_has_a_convention_too() {
    let schema = parse_message_type("message calls { required int64 src; required int64 dst; }").unwrap();
    let mut writer = SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for values in [[4_155_550_112, 6_598_765_432], [2_125_550_111; 2]] {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&values, None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    let file = file_of(writer.into_inner().unwrap());
    assert_eq!(callers(&mut open(&file, &in_region("US"))), [Some(14_155_550_112), Some(ALABAMA)]);
}

#[test]
fn in_a_topic_they_are_refused_unless_a_reading_is_given() {
    for (region, record, national, international) in [
        ("US", "6598765432,4155550112", ALABAMA, 6_598_765_432),
        ("US", "6598765432,12125550111", ALABAMA, 6_598_765_432),
        ("IN", "6598765432,919812345678", 916_598_765_432, 6_598_765_432),
        ("DE", "33639981234,491713920012", 4_933_639_981_234, 33_639_981_234),
    ] {
        let read = |if_ambiguous| {
            let decoder = Decoder::new(Mapping { if_ambiguous, ..in_region(region) }, Encoding::csv(["src", "dst"]));
            decoder.unwrap().call(record.as_bytes(), Some(7)).map(|call| call.src)
        };
        assert!(read(None).is_err_and(|flaw| flaw.is_ambiguous()), "{record} in {region}");
        assert_eq!(read(Some(Preference::National)), Ok(national));
        assert_eq!(read(Some(Preference::International)), Ok(international));
    }
}

#[test]
fn only_a_file_that_could_be_an_export_is_refused_for_a_number_that_may_be_an_id() {
    let own = "12125550111,6782345678\n14155550112,6782345678\n";
    for (rows, if_ambiguous, is_refused) in [
        (own.to_owned(), None, true),
        (format!("{own}{BOTH},12125550111\n"), Some(Preference::International), true),
        (own.into(), Some(Preference::National), false),
        (format!("{own}12125550111,4155550112\n"), None, false),
        (format!("{own}12125550111,+447400123456\n"), None, false),
        (format!("{own}12125550111,4407400123456\n"), None, false),
        (format!("{own}12125550111,5215512345678\n"), None, false),
        // A switch that has local numbers as they were dialled.
        (format!("{own}2025550111,2025550112\n"), None, false),
    ] {
        let mapping = Mapping { if_ambiguous, ..in_region("US") };
        let calls = calls_in(format!("src,dst\n{rows}"), &mapping, &Layout::default());
        assert_eq!(calls.is_err_and(|why| why.contains("looks like an export")), is_refused, "{rows}");
        let list = read_numbers(file_of(rows.replace(',', "\n")).path(), mapping.numbering, if_ambiguous).unwrap();
        assert_eq!(list.may_be_ids, is_refused, "{rows}");
    }
}
