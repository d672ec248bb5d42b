//! Messages as text, with a line for each frame, type, kind and field.

use std::{collections::BTreeMap, fmt};

use kvkeep_protocol::wire::{Field, Rule, Shape};

/// Says what is at each place. A place is a type, `type/tag` for a kind, or either of those and `.position` for a field.
#[derive(Default)]
pub struct Schema(pub BTreeMap<String, String>);

impl Schema {
    pub fn of(frames: impl IntoIterator<Item = (&'static str, Shape)>) -> Self {
        let mut schema = Self::default();
        for (frame, shape) in frames {
            let name = schema.add(&shape);
            schema.put(format!("frame {frame}"), name);
        }
        schema
    }

    /// Adds the types in a shape, and gives its name.
    fn add(&mut self, shape: &Shape) -> String {
        match *shape {
            Shape::Bool => "bool".into(),
            Shape::Unsigned(bits) => format!("u{bits}"),
            Shape::Signed(bits) => format!("i{bits}"),
            Shape::Text => "text".into(),
            Shape::Id(bytes) => format!("bytes<{bytes}>"),
            Shape::Packed(bytes) => format!("packed<{bytes}>"),
            Shape::Custom(name, _) => format!("bytes<{name}>"),
            Shape::Newtype(name, inner) => format!("{name}({})", self.add(inner)),
            Shape::Optional(inner) => format!("optional<{}>", self.add(inner)),
            Shape::List(item) => format!("list<{}>", self.add(item)),
            Shape::Exactly(count, list) => format!("{} of {count}", self.add(list)),
            Shape::Tuple(parts) => format!("({})", self.add_all(parts)),
            Shape::Choice("Result", kinds) => {
                format!("result<{}>", self.add_all(kinds.iter().map(|kind| &kind.fields[0].shape)))
            }
            Shape::Record(name, fields) => {
                self.put_with_fields(name, "struct", fields);
                name.into()
            }
            Shape::Choice(name, kinds) => {
                for kind in kinds {
                    let tag = kind.number.map_or(kind.name.into(), |number| format!("{number:02}"));
                    self.put_with_fields(&format!("{name}/{tag}"), kind.name, kind.fields);
                }
                name.into()
            }
        }
    }

    fn add_all<'a>(&mut self, shapes: impl IntoIterator<Item = &'a Shape>) -> String {
        Vec::from_iter(shapes.into_iter().map(|shape| self.add(shape))).join(", ")
    }

    fn put_with_fields(&mut self, place: &str, what: &str, fields: &[Field]) {
        self.put(place.into(), what.into());
        for (position, Field { name, rule, shape }) in fields.iter().enumerate() {
            let mark = match rule {
                Rule::Original => "",
                Rule::Added => " [added]",
                Rule::Required => " [required]",
            };
            let field = format!("{name}: {}{mark}", self.add(shape));
            self.put(format!("{place}.{position:02}"), field);
        }
    }

    fn put(&mut self, place: String, what: String) {
        assert!(self.0.get(&place).is_none_or(|other| *other == what), "two types in one crate share {place}");
        self.0.insert(place, what);
    }
}

impl fmt::Display for Schema {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(place, what)| writeln!(f, "{place} = {what}"))
    }
}
