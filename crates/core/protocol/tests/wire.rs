//! Two releases of one message read each other, and no input costs a reader more than its length.

use kvkeep_protocol::{
    ExtentGeneration, Generations, KeyDigest,
    wire::{self, Error, Wire},
};

mod this {
    use super::Wire;

    #[derive(Debug, PartialEq, Wire)]
    #[wire(named)]
    pub enum Ask {
        Ping,
        Read(Range, u8),
        #[wire(unknown)]
        Unknown(String),
    }

    #[derive(Debug, PartialEq, Wire)]
    pub struct Range {
        pub length: u32,
    }
}

mod next {
    use super::Wire;

    #[derive(Debug, PartialEq, Wire)]
    #[wire(named)]
    pub enum Ask {
        Ping(#[wire(added)] u64),
        Read(Range, u8),
        Touch(Vec<String>),
    }

    #[derive(Debug, Default, PartialEq, Wire)]
    pub struct Range {
        pub length: u32,
        #[wire(added)]
        pub hints: Vec<(String, Option<i64>, bool, Vec<u8>)>,
        #[wire(required)]
        pub cipher: u8,
    }
}

fn read_as<M: Wire>(message: &impl Wire) -> Result<M, Error> {
    wire::from_slice(&wire::to_vec(message)).map_err(|error| *error)
}

#[test]
fn values_are_written_as_they_always_were() {
    fn check<M: Wire + PartialEq + std::fmt::Debug>(value: M, bytes: &[u8]) {
        assert_eq!((wire::to_vec(&value), wire::from_slice(bytes)), (bytes.to_vec(), Ok(value)));
    }
    check((5u8, 200u16, 300u32, 70_000u64, -2i64), b"\x95\x05\xcc\xc8\xcd\x01\x2c\xce\0\x01\x11\x70\xfe");
    check((1u64 << 40, None::<u8>, Some(true), String::from("hi")), b"\x94\xcf\0\0\x01\0\0\0\0\0\xc0\xc3\xa2hi");
    check((vec![1u8, 2], vec![1u16, 2], [3u8; 1]), b"\x93\xc4\x02\x01\x02\x92\x01\x02\xc4\x01\x03");
    check((Ok::<_, u8>(()), Err::<(), _>(7u8)), b"\x92\x92\0\x90\x92\x01\x07");
    check(u128::from_be_bytes(*b"0123456789abcdef"), b"\xc4\x100123456789abcdef");
    check(KeyDigest(*b"0123456789abcdef"), b"\xc4\x100123456789abcdef");
    check(vec![KeyDigest(*b"0123456789abcdef"); 2], b"\xc4\x200123456789abcdef0123456789abcdef");
    check(Generations([300, 301, 299].map(ExtentGeneration).into()), b"\xc4\x04\xac\x02\x01\x7e");
    check(this::Ask::Ping, b"\xa4Ping");
    check(next::Ask::Read(next::Range::default(), 1), b"\x93\xa4Read\x93\0\x90\xc0\x01");
    check(next::Range { cipher: 2, ..Default::default() }, b"\x93\0\x90\x81\xa6cipher\x02");
}

#[test]
fn an_older_reader_skips_added_fields() {
    let hints = vec![("x".repeat(70_000), Some(i64::MIN), true, vec![0x81; 300]); 20];
    let asks = vec![next::Ask::Read(next::Range { length: 9, hints, cipher: 0 }, 1), next::Ask::Ping(u64::MAX)];
    assert_eq!(read_as(&asks), Ok(vec![this::Ask::Read(this::Range { length: 9 }, 1), this::Ask::Ping]));
}

#[test]
fn a_later_reader_takes_defaults_only_for_fields_that_were_added() {
    let asks = vec![this::Ask::Read(this::Range { length: 9 }, 1), this::Ask::Ping];
    let range = next::Range { length: 9, ..Default::default() };
    assert_eq!(read_as(&asks), Ok(vec![next::Ask::Read(range, 1), next::Ask::Ping(0)]));
    assert_eq!(read_as::<next::Range>(&()), Err(Error::Malformed("Range lacks a field")));
}

#[test]
fn an_unknown_kind_or_required_field_is_named_and_spoils_nothing_after_it() {
    let sealed = || next::Range { cipher: 1, ..Default::default() };
    let unknown = Error::Unknown { what: "Range::cipher".into(), may_ignore: false };
    assert_eq!(read_as::<this::Range>(&sealed()), Err(unknown));

    let asks = vec![next::Ask::Read(sealed(), 1), next::Ask::Touch(vec!["a".into()]), next::Ask::Ping(1)];
    let read: Vec<this::Ask> = read_as(&asks).unwrap();
    let [this::Ask::Unknown(field), this::Ask::Unknown(kind), this::Ask::Ping] = &read[..] else { panic!("{read:?}") };
    assert!(field.contains("does not know Range::cipher") && kind.contains("does not know Ask::Touch"), "{read:?}");
}

#[test]
fn a_peers_name_for_a_kind_is_shortened_and_made_safe_to_print() {
    let Ok(this::Ask::Unknown(why)) = read_as(&"\x1b[2J\n".repeat(10_000)) else { panic!() };
    assert!(why.len() < 400 && !why.contains(char::is_control), "{why}");
}

#[test]
fn a_message_that_is_cut_short_or_runs_on_is_malformed() {
    let range = next::Range { length: 1 << 20, hints: vec![("a".into(), Some(-300), false, vec![1])], cipher: 3 };
    let whole = wire::to_vec(&next::Ask::Read(range, 200));
    for bytes in (0..whole.len()).map(|end| &whole[..end]).chain([&[&whole[..], &[0]].concat()[..], b"\xa3New\0"]) {
        assert!(matches!(*wire::from_slice::<this::Ask>(bytes).unwrap_err(), Error::Malformed(_)));
        assert!(matches!(*wire::from_slice::<next::Ask>(bytes).unwrap_err(), Error::Malformed(_)));
    }
}

#[test]
fn a_number_is_never_cut_to_fit() {
    assert!(read_as::<u8>(&256u16).is_err() && read_as::<u64>(&-1i64).is_err() && read_as::<i64>(&u64::MAX).is_err());
}

#[test]
fn no_length_is_believed_and_no_depth_uses_the_stack() {
    let billions = b"\xdd\xff\xff\xff\xff";
    assert!(wire::from_slice::<Vec<[u64; 8192]>>(billions).is_err());
    assert!(wire::from_slice::<Vec<KeyDigest>>(b"\xc6\xff\xff\xff\xf0").is_err());
    assert!(wire::from_slice::<this::Range>(&[b"\x92\x09", &billions.repeat(100_000)[..]].concat()).is_err());

    let deep = [&b"\x92\x09"[..], &vec![0x91; 16 << 20], b"\0"].concat();
    assert_eq!(wire::from_slice(&deep), Ok(this::Range { length: 9 }));
}
