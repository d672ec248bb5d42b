//! Numbers, text and collections on the wire.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use smallvec::SmallVec;
use smol_str::SmolStr;

use super::{Error, Field, Kind, Reader, Result, Rule, Shape, Wire, Writer};

macro_rules! wire {
    (
        [$($generics:tt)*] $type:ty: $shape:expr, |$value:pat_param, $out:ident| $write:expr, |$input:ident| $read:expr
        $(, $($more:item)*)?
    ) => {
        impl<$($generics)*> Wire for $type {
            const SHAPE: Shape = $shape;

            #[inline(always)]
            fn write_to(&self, $out: &mut Writer) {
                let $value = self;
                $write
            }

            #[inline(always)]
            fn read_from($input: &mut Reader) -> Result<Self> {
                $read
            }

            $($($more)*)?
        }
    };
}

wire!([] bool: Shape::Bool, |value, out| out.bool(*value), |input| input.bool());
wire!([] u16: Shape::Unsigned(16), |value, out| out.unsigned((*value).into()), |input| input.integer());
wire!([] u32: Shape::Unsigned(32), |value, out| out.unsigned((*value).into()), |input| input.integer());
wire!([] u64: Shape::Unsigned(64), |value, out| out.unsigned(*value), |input| input.integer());
wire!([] i64: Shape::Signed(64), |value, out| out.signed(*value), |input| input.integer());
wire!([] u128: Shape::Id(16), |id, out| out.bytes(&id.to_be_bytes()), |input| Ok(Self::from_be_bytes(*input.id()?)));
wire!([] String: Shape::Text, |text, out| out.text(text), |input| input.text().map(Self::from));
wire!([] SmolStr: Shape::Text, |text, out| out.text(text), |input| input.text().map(Self::from));
wire!([] Bytes: Shape::Packed(1), |bytes, out| out.bytes(bytes), |input| input.bytes().map(Self::copy_from_slice));
wire!([T: Wire] Box<T>: T::SHAPE, |value, out| T::write_to(value, out), |input| T::read_from(input).map(Self::new));
wire!([T: Wire] Arc<T>: T::SHAPE, |value, out| T::write_to(value, out), |input| T::read_from(input).map(Self::new));
wire!([T: Wire] Vec<T>: T::LIST_SHAPE, |items, out| T::write_list(items, out), |input| T::read_list(input));

wire! {
    [] u8: Shape::Unsigned(8),
    |value, out| out.unsigned((*value).into()),
    |input| input.integer(),

    const LIST_SHAPE: Shape = Shape::Packed(1);

    #[inline]
    fn write_list(items: &[Self], out: &mut Writer) {
        out.bytes(items);
    }

    #[inline]
    fn read_list(input: &mut Reader) -> Result<Vec<Self>> {
        input.bytes().map(Vec::from)
    }
}

wire! {
    [T: Wire] Option<T>: {
        assert!(!matches!(T::SHAPE, Shape::Optional(_)), "`Some(None)` would arrive as `None`");
        Shape::Optional(&T::SHAPE)
    },
    |value, out| match value {
        Some(value) => value.write_to(out),
        None => out.nil(),
    },
    |input| if input.nil() { Ok(None) } else { T::read_from(input).map(Some) }
}

wire! {
    [T: Wire, const N: usize] [T; N]: Shape::Exactly(N, &T::LIST_SHAPE),
    |items, out| T::write_list(items, out),
    |input| T::read_list(input)?.try_into().map_err(|_| Error::malformed("a list has the wrong length"))
}

wire! {
    [T: Wire, const N: usize] SmallVec<[T; N]>: Shape::List(&T::SHAPE),
    |items, out| {
        out.array(items.len());
        items.iter().for_each(|item| item.write_to(out));
    },
    |input| {
        let mut items = Self::new();
        for _ in 0..input.array()? {
            items.push(T::read_from(input)?);
        }
        Ok(items)
    }
}

wire! {
    [T: Wire + Ord] BTreeSet<T>: Shape::List(&T::SHAPE),
    |items, out| {
        out.array(items.len());
        items.iter().for_each(|item| item.write_to(out));
    },
    |input| (0..input.array()?).map(|_| T::read_from(input)).collect()
}

macro_rules! tuple {
    ($count:literal $(, $type:ident $value:ident)*) => {
        wire! {
            [$($type: Wire),*] ($($type,)*): Shape::Tuple(&[$($type::SHAPE),*]),
            |($($value,)*), out| {
                out.array($count);
                $($value.write_to(out);)*
            },
            |input| {
                let more = input.array()?.checked_sub($count).ok_or_else(|| Error::malformed("a tuple lacks a field"))?;
                $(let $value = $type::read_from(input)?;)*
                if more > 0 {
                    input.skip_fields("tuple", more)?;
                }
                Ok(($($value,)*))
            }
        }
    };
}

tuple!(0);
tuple!(2, A a, B b);
tuple!(3, A a, B b, C c);
tuple!(4, A a, B b, C c, D d);
tuple!(5, A a, B b, C c, D d, E e);

wire! {
    [T: Wire, E: Wire] std::result::Result<T, E>: Shape::Choice("Result", &[
        Kind { name: "Ok", number: Some(0), fields: &[Field { name: "0", rule: Rule::Original, shape: T::SHAPE }] },
        Kind { name: "Err", number: Some(1), fields: &[Field { name: "0", rule: Rule::Original, shape: E::SHAPE }] },
    ]),
    |result, out| {
        out.kind(1);
        out.unsigned(result.is_err().into());
        match result {
            Ok(value) => value.write_to(out),
            Err(error) => error.write_to(out),
        }
    },
    |input| match (input.kind()?, input.integer::<u64>()?) {
        (1, 0) => T::read_from(input).map(Ok),
        (1, 1) => E::read_from(input).map(Err),
        _ => Err(Error::malformed("expected a result")),
    }
}
