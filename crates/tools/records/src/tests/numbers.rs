//! The rule that reads a phone number.

use rlibphonenumber::{PHONE_NUMBER_UTIL, PhoneNumber, PhoneNumberFormat, PhoneNumberType, Region};

use super::*;

fn parse(region: &str, text: &str) -> Result<u64, NumberFlaw> {
    let numbering = if region.is_empty() { Numbering::Ids } else { region.parse().unwrap() };
    numbering.parse(text.as_bytes(), None)
}

fn regions() -> Vec<Region> {
    let mut regions = Vec::from_iter(PHONE_NUMBER_UTIL.get_supported_regions());
    regions.sort_by_key(|region| region.as_region_str().to_string());
    assert!(regions.len() > 240);
    regions
}

/// Valid mobile and fixed numbers of a region, with their ids: the library's examples, with other last digits.
fn valid_numbers(region: Region, tries: usize, random: &mut fastrand::Rng) -> Vec<(PhoneNumber, u64)> {
    let mut numbers = Vec::new();
    for kind in [PhoneNumberType::Mobile, PhoneNumberType::FixedLine] {
        let Ok(example) = PHONE_NUMBER_UTIL.get_example_number_for_type_and_region(region, kind) else { continue };
        let example = example.format_as(PhoneNumberFormat::E164);
        for _ in 0..tries {
            let kept = random.usize(4..=example.len());
            let text: String = example[..kept].chars().chain((kept..example.len()).map(|_| random.digit(10))).collect();
            let number = PhoneNumber::parse(&text, None).ok().filter(PhoneNumber::is_valid);
            let id = |number: &PhoneNumber| number.format_as(PhoneNumberFormat::E164)[1..].parse().unwrap();
            numbers.extend(number.map(|number| (number.clone(), id(&number))));
        }
    }
    numbers
}

#[test]
fn in_every_region_its_own_numbers_are_read_back_as_printed_and_as_written_there() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut checked = 0;
    for region in regions() {
        let numbering = Numbering::National(region);
        for (number, id) in valid_numbers(region, 60, &mut random).into_iter().filter(|&(_, id)| id > 999_999) {
            for text in [id.to_string(), number.format_as(PhoneNumberFormat::International).into()] {
                let read = |preference| numbering.parse(text.as_bytes(), preference);
                if read(None) == Err(NumberFlaw::Ambiguous) {
                    // Only digits that are also a valid national number just as they stand may be refused.
                    let twin = format!("{}{id}", number.country_code);
                    assert!(PhoneNumber::parse(format!("+{twin}"), None).unwrap().is_valid(), "{text} in {region:?}");
                    assert_eq!(read(Some(Preference::National)), Ok(twin.parse().unwrap()), "{text} in {region:?}");
                    assert_eq!(read(Some(Preference::International)), Ok(id), "{text} in {region:?}");
                } else {
                    assert_eq!(read(None), Ok(id), "{text} in {region:?}");
                }
            }
            // In a few small countries the national form is bare digits, which may be refused but never misread.
            let national = number.format_as(PhoneNumberFormat::National);
            let read = numbering.parse(national.as_bytes(), None);
            let is_bare = !national.starts_with('0') && national.bytes().all(|byte| byte.is_ascii_digit());
            assert!(
                read == Ok(id) || (is_bare && read == Err(NumberFlaw::Ambiguous)),
                "{national} in {region:?}: {read:?}"
            );
            checked += 1;
        }
    }
    assert!(checked > 15_000, "{checked}");
}

#[test]
fn in_every_region_a_printed_foreign_number_is_read_back_or_refused_as_ambiguous() {
    let mut random = fastrand::Rng::with_seed(2);
    let ids = regions().into_iter().flat_map(|region| valid_numbers(region, 2, &mut random)).map(|(_, id)| id);
    let ids = Vec::from_iter(ids.filter(|&id| id > 999_999));
    let mut ambiguous = 0;
    for region in regions() {
        for &id in &ids {
            let read = |preference| Numbering::National(region).parse(id.to_string().as_bytes(), preference);
            let mut found = read(None);
            if found == Err(NumberFlaw::Ambiguous) {
                ambiguous += 1;
                assert!(read(Some(Preference::National)).is_ok_and(|other| other != id));
                found = read(Some(Preference::International));
            }
            assert_eq!(found, Ok(id), "in {region:?}");
        }
    }
    assert!(ambiguous > 0 && ambiguous < regions().len() * ids.len() / 20, "{ambiguous}");
}

#[test]
fn in_every_region_any_id_keeps_its_printed_reading_for_those_who_can_ask_the_graph() {
    let mut random = fastrand::Rng::with_seed(3);
    for region in regions() {
        for id in (0..64).map(|bits| random.u64(..) >> bits) {
            let numbering = Numbering::National(region);
            let reading = numbering.read(id.to_string().as_bytes(), None);
            assert_eq!(reading.as_printed.map_or(reading.by_rule, Ok), Ok(id), "in {region:?}");
            assert_eq!(numbering.parse(format!("id:{id}").as_bytes(), None), Ok(id));
        }
    }
}

#[test]
fn a_programs_id_is_doubted_as_a_file_would_read_it_though_ordinary_ones_are_not_parsed() {
    let mut random = fastrand::Rng::with_seed(5);
    for region in regions() {
        let numbering = Numbering::National(region);
        for (number, id) in valid_numbers(region, 10, &mut random) {
            let national = number.get_national_significant_number().to_string();
            for text in [id.to_string(), national, format!("{}0000000000", number.country_code)] {
                let [sent, parsed] = [numbering.read_sent(text.as_bytes()), numbering.read(text.as_bytes(), None)];
                // A file refuses these, unless it shows that they are national.
                let is_valid_only_at_home = parsed.by_rule == Err(NumberFlaw::Ambiguous)
                    && PhoneNumber::parse(&text, Some(region)).is_ok_and(|it| it.get_type() == PhoneNumberType::Mobile)
                    && !PhoneNumber::parse(format!("+{text}"), None).is_ok_and(|it| it.is_valid());
                let doubted = if is_valid_only_at_home { parsed.as_printed } else { parsed.doubtful_id() };
                assert_eq!(sent.doubtful_id(), doubted, "{text} in {region:?}");
                assert_eq!(sent.as_printed.or(sent.by_rule.ok()), parsed.as_printed.or(parsed.by_rule.ok()));
            }
        }
    }
}

#[test]
fn bare_digits_take_the_better_reading_and_are_refused_if_there_is_none() {
    for (region, text, expected) in [
        ("DE", "4915228817386", Ok(4_915_228_817_386)),
        ("DE", "49 1522 8817386", Ok(4_915_228_817_386)),
        // The library knows no such range of mobiles, but does know a fixed line 04914012345678.
        ("DE", "4914012345678", Ok(4_914_012_345_678)),
        ("ID", "62812345678", Ok(62_812_345_678)),
        ("DE", "33639981234", Err(NumberFlaw::Ambiguous)),
        ("GB", "2079460000", Ok(442_079_460_000)),
        ("FR", "612345678", Ok(33_612_345_678)),
        ("GB", "7700900101", Ok(447_700_900_101)),
        ("GB", "447700900101", Ok(447_700_900_101)),
        ("FR", "447700900101", Ok(447_700_900_101)),
        ("US", "2025550111", Ok(12_025_550_111)),
        ("US", "6598765432", Err(NumberFlaw::Ambiguous)),
        ("US", "(659) 876-5432", Ok(16_598_765_432)),
        // These national numbers begin with their own country's code.
        ("IN", "9112345678", Ok(919_112_345_678)),
        ("IT", "3931234567", Ok(393_931_234_567)),
        ("IT", "3909150822", Err(NumberFlaw::Ambiguous)),
    ] {
        assert_eq!(parse(region, text), expected, "{text} in {region}");
    }
}

#[test]
fn fillers_and_short_codes_are_nobody_but_ids_without_a_region_are_as_they_stand() {
    for region in ["GB", "US", "DE", "IT", "IN"] {
        for text in ["0000000000", "9999999999", "266696687", "+266696687", "7378742833", "+10000000000", "8656696"] {
            assert_eq!(parse(region, text), Err(NumberFlaw::Filler), "{text} in {region}");
        }
        for text in ["0", "112", "7949", "11833", "44844", "82020", "116117"] {
            assert_eq!(parse(region, text), Err(NumberFlaw::ShortCode), "{text} in {region}");
        }
    }
    for (region, text) in [("US", "1234567890"), ("US", "0123456789"), ("FR", "0000000001"), ("IN", "0000000001")] {
        assert_eq!(parse(region, text), Err(NumberFlaw::Filler), "{text} in {region}");
    }
    assert_eq!(parse("GB", "01234567890"), Ok(441_234_567_890), "it is a valid number in Bedford");
    assert_eq!(parse("", "+266696687"), Err(NumberFlaw::Filler));
    for id in [0, 1, 2, 11_833, 266_696_687, 9_999_999_999] {
        assert_eq!(parse("", &id.to_string()), Ok(id));
    }
}

#[test]
fn a_number_is_found_in_its_wrapping_unless_digits_are_lost() {
    for region in ["", "GB", "US"] {
        for text in [
            "sip:+447400123456@gw.example;user=phone",
            "SIP:447400123456;npdi@10.0.0.1:5060",
            "\"<sip:1@x>\" <sips:%2B447400123456@gw.example>;tag=7",
            "tel:+44-7400-123456;cpc=ordinary",
            "'+447400123456",
            "=\"+447400123456\"",
            "\u{202a}+44\u{a0}7400\u{2011}123456\u{202c}.",
            "＋４４７４００１２３４５６",
            "+44.7400123456",
        ] {
            assert_eq!(parse(region, text), Ok(447_400_123_456), "{text} in {region}");
        }
        for text in ["4.47401E+11", "4,47401E+11", "4.474e11"] {
            assert_eq!(parse(region, text), Err(NumberFlaw::Rounded), "{text}");
        }
        for text in
            ["sip:anonymous@anonymous.invalid", "sip:101@pbx", "-447400123456", "9007199254740993.0", "3.000", "."]
        {
            assert!(parse(region, text).is_err(), "{text}");
        }
    }
    for text in ["447400123456.0", "447400123456,00", "4.47400123456E11", "447,400,123,456"] {
        assert_eq!([parse("", text), parse("GB", text)], [Ok(447_400_123_456); 2], "{text}");
    }
}

#[test]
fn a_list_may_have_titles_and_empty_columns_but_no_number_passes_for_a_header() {
    for text in [
        "sip:+447400123456@voice.example\n8\n",
        "number,\n+447400123456,\n8,\n,\n",
        "Known fraud;\nExported 2026-05-14 08:15:20;\n;\nnumber;\n+44 7400 123456;\n# from the bank\n8;\n",
        "number\r+447400123456\r8\r",
    ] {
        assert_eq!(list(text), Ok(vec![447_400_123_456, 8]), "{text}");
    }
    for text in ["Mobile +44 7400 123456\n8\n", "sip:fraud@voice.example\n8\n", "7;honest\n", "7\thonest\n"] {
        assert!(list(text).unwrap_err().starts_with("line 1"), "{text}");
    }
    for text in ["number\nwithheld\n8\n", "phone number\nn/a\n8\n", "phone number\n#DIV/0!\n8\n"] {
        assert!(list(text).unwrap_err().starts_with("line 2"), "{text}");
    }
    assert!(list("+491713920012 0\n").unwrap_err().contains("one number alone"));
    assert_eq!(list("+49 1713920012\n"), Ok(vec![491_713_920_012]));
    assert!(list("").unwrap_err().contains("empty"));
    assert_eq!(list("number\n"), Ok(Vec::new()));
}

#[test]
fn digits_that_are_no_phone_number_name_no_subscriber_except_to_know_a_file_again() {
    let look_alikes = [
        "192.0.2.10",
        "198.51.100.172",
        "203.113.45.67",
        "192.000.002.010",
        "212.55.50.11/24",
        "sip:212.55.50.111@host",
    ];
    let look_alikes =
        look_alikes.into_iter().chain(["00-44-74-00-12-34", "2026-05-14"]).map(|it| (it, NumberFlaw::LookAlike));
    let undecoded = ["91447700091010", "91 44 77 00 09 10 10", "91447700900101"].map(|it| (it, NumberFlaw::Undecoded));
    for (text, flaw) in look_alikes.chain(undecoded) {
        let numberings = ["GB", "US", "DE", "DK", "IT"].map(|name| name.parse::<Numbering>().unwrap());
        let formerly = |it: Numbering| it.parse_by(Edition::Previous, text.as_bytes(), Some(Preference::International));
        assert!(numberings.into_iter().any(|it| formerly(it).is_ok()) || text.starts_with("00-"), "{text}");
        let now = numberings.map(|it| it.parse(text.as_bytes(), Some(Preference::International)));
        assert!(now.iter().all(Result::is_err) && now[0] == Err(flaw), "{text}: {now:?}");
    }
    let (britain, imsi) = ("GB".parse::<Numbering>().unwrap(), b"234150123456789");
    assert_eq!(britain.parse(imsi, None), Err(NumberFlaw::Imsi));
    assert!(britain.parse_by(Edition::Previous, imsi, None).is_ok());
    for (region, text, id) in [
        ("DK", "20.12.34.56", 4_520_123_456),
        ("CH", "044.123.45.67", 41_441_234_567),
        ("US", "1.202.255.0111", 12_022_550_111),
        ("FR", "06.12.34.56.78", 33_612_345_678),
        ("GB", "919876543210", 919_876_543_210),
        ("GB", "+91447700091010", 91_447_700_091_010),
    ] {
        assert_eq!(region.parse::<Numbering>().unwrap().parse(text.as_bytes(), None), Ok(id), "{text}");
    }
}

#[test]
fn an_undecoded_address_of_twelve_digits_is_refused_unless_it_is_a_valid_number_as_it_stands() {
    let britain = "GB".parse::<Numbering>().unwrap();
    let parse = |text: &str| britain.parse(text.as_bytes(), Some(Preference::International));
    // Those of +32 12 34 56 78, +36 1 234 5678, +45 20 12 34 56 and +47 406 12 345.
    let addresses = ["2321436587", "6321436587", "5402214365", "7404163254"];
    let mut refused = 0;
    for text in addresses.iter().flat_map(|digits| [format!("91{digits}"), format!("81{digits}")]) {
        let as_written = rlibphonenumber::PhoneNumber::parse(format!("+{text}"), None).unwrap();
        let expected = if as_written.is_valid() { Ok(text.parse().unwrap()) } else { Err(NumberFlaw::Undecoded) };
        assert_eq!(parse(&text), expected, "{text}");
        assert!(parse(&format!("+{text}")).is_ok(), "{text}");
        refused += u32::from(expected.is_err());
    }
    assert!((1..8).contains(&refused), "{refused}");
}
