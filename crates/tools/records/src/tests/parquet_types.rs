//! Parquet as warehouses write it. The samples were made with pyarrow, since our library writes no checksums.

use super::*;

#[test]
fn decimals_floats_dates_and_brotli_are_read() {
    // `src` is DECIMAL(38,10) in bytes, and `dst` is DECIMAL(15,0) in an integer.
    let rows = rows(include_bytes!("../../samples/warehouse.parquet")).unwrap();
    assert_eq!(rows[0].call, Ok(Edge { src: 447_700_900_101, dst: 447_700_900_102, weight: 4, time: 1_778_716_800 }));
    // One caller has a fraction, and one is negative.
    assert_eq!([1, 2].map(|row| rows[row].call.as_ref().unwrap_err().field()), [Some("src"); 2]);
}

#[test]
fn a_changed_bit_in_a_page_with_a_checksum_refuses_the_file() {
    let mut bytes = include_bytes!("../../samples/checksums.parquet").to_vec();
    let caller: u64 = 447_700_900_101;
    assert_eq!(rows(&bytes).unwrap()[0].call.as_ref().map(|call| call.src), Ok(caller));
    let place = bytes.windows(8).position(|window| window == caller.to_le_bytes()).unwrap();
    bytes[place] ^= 2;
    assert!(rows(&bytes).unwrap_err().to_string().contains("damaged"));
}
