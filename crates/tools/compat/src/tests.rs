//! No change to a message breaks the last release.

use std::collections::BTreeMap;

use super::*;

/// All that was released must still be in its place, and a field that has joined it must be marked.
fn breaks(released: &str, Schema(now): &Schema) -> Vec<String> {
    let released: BTreeMap<_, _> = released.lines().map(|line| line.split_once(" = ").expect(line)).collect();
    assert!(!released.is_empty());
    let changed = released.iter().filter_map(|(place, was)| {
        let is = now.get(*place).map_or("gone", String::as_str);
        (is != *was).then(|| format!("{place} was `{was}`, and is `{is}`"))
    });
    let unmarked = now.iter().filter_map(|(place, field)| {
        let has_joined = released.contains_key(place.split_once('.')?.0) && !released.contains_key(place.as_str());
        (has_joined && !field.ends_with(']')).then(|| format!("{place} needs #[wire(added)] or #[wire(required)]"))
    });
    changed.chain(unmarked).collect()
}

#[test]
fn the_last_release_can_talk_to_this_tree() {
    let breaks = breaks(&std::fs::read_to_string(RELEASED).unwrap(), &current());
    assert!(breaks.is_empty(), "these changes break the last release (see docs/protocol.md):\n{}", breaks.join("\n"));
}

macro_rules! schema {
    ($($item:item)*) => {{
        $(#[derive(Wire)] $item)*
        Schema::of([("test", Message::SHAPE)])
    }};
}

fn released() -> String {
    schema!(
        enum Message {
            Stop,
            Read { from: u32, to: u32 },
        }
    )
    .to_string()
}

#[test]
fn marked_fields_and_new_last_kinds_break_nothing() {
    let next = schema! {
        enum Message { Stop(#[wire(added)] u8), Read { from: u32, to: u32, #[wire(required)] key: u8 }, Copy(Source) }
        struct Source { node: String }
    };
    assert_eq!(breaks(&released(), &next), [""; 0]);
}

#[test]
fn every_other_change_is_found() {
    let changes = [
        schema!(
            enum Message {
                Stop,
            }
        ),
        schema!(
            enum Message {
                Start,
                Stop,
                Read { from: u32, to: u32 },
            }
        ),
        schema!(
            #[wire(named)]
            enum Message {
                Stop,
                Read { from: u32, to: u32 },
            }
        ),
        schema!(
            enum Message {
                Stop(u8),
                Read { from: u32, to: u32 },
            }
        ),
        schema!(
            enum Message {
                Stop,
                Read { from: u32 },
            }
        ),
        schema!(
            enum Message {
                Stop,
                Read { to: u32, from: u32 },
            }
        ),
        schema!(
            enum Message {
                Stop,
                Read { from: u32, to: u64 },
            }
        ),
        schema!(
            enum Message {
                Stop,
                Read { from: u32, to: Option<u32> },
            }
        ),
        schema!(
            enum Message {
                Stop,
                Read {
                    from: u32,
                    #[wire(required)]
                    to: u32,
                },
            }
        ),
        schema!(
            enum Message {
                Stop,
                Read { from: u32, to: u32, key: [u8; 4] },
            }
        ),
        schema!(
            struct Message {
                from: u32,
                to: u32,
            }
        ),
    ];
    for next in changes {
        assert!(!breaks(&released(), &next).is_empty(), "{next}");
    }
}
