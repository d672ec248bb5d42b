//! Which cluster files of several lines are accepted, and which may follow which.

use kvkeep_protocol::{BadList, ClusterId, GroupList, MAX_GROUPS, MasterList};

const A: ClusterId = ClusterId(*b"our name-aaa....");
const B: ClusterId = ClusterId(*b"our name-bbb....");
const C: ClusterId = ClusterId(*b"and name-ccc....");

/// `B+` stands for a successor of `B`.
fn spell(text: &str) -> String {
    let ids = [("B+", B.successor(*b"next")), ("A", A), ("B", B), ("C", C)];
    ids.iter().fold(text.into(), |text, (letter, id)| text.replace(&format!("{letter}@"), &format!("{id}@")))
}

fn read(text: &str) -> Result<GroupList, BadList> {
    GroupList::from_file(&spell(text)).map(Option::unwrap)
}

#[test]
fn a_file_and_its_joined_lines_give_the_same_groups() {
    let groups = read("\u{feff}# The first.\r\nA@a:1,a:2\r\n\r\nretired B@b:1\r\npending C@c:1").unwrap();
    assert_eq!(groups, spell("A@a:1,\n a:2; retired B@b:1;pending C@c:1").parse().unwrap());
    assert_eq!(groups, groups.to_string().parse().unwrap());
    assert_eq!(groups, GroupList::from_file(&groups.to_text()).unwrap().unwrap());
    assert_eq!(Vec::from_iter(groups.lines().iter().map(MasterList::is_live)), [true, false, false]);
    assert_eq!((groups.line(1).id, groups.line(3).id), (Some(B), None));
}

#[test]
fn a_list_that_could_confuse_two_groups_is_refused() {
    assert!(matches!(read("A@a:1\nB@b:1\nB+@c:1"), Err(BadList::SameGroup(1, 2))));
    assert!(matches!(read("retired A@a:1\nB@b:1"), Err(BadList::FirstRetired)));
    assert!(matches!(read("A@a:1\nretired pending B@b:1"), Err(BadList::Line(2))));
    assert!(matches!(spell("A@a:1;b:1").parse::<GroupList>(), Err(BadList::Line(2))));
    let two = read("A@a:1\nB@b:1").unwrap();
    assert!(matches!(GroupList::join(&[two, "c:1".parse().unwrap()]), Err(BadList::Groups(2))));
    let line = |n: usize| MasterList::of(ClusterId([n as u8; 16]), vec!["a:1".into()]);
    assert!(GroupList::new((0..MAX_GROUPS).map(line).collect()).is_ok());
    assert!(matches!(GroupList::new((0..=MAX_GROUPS).map(line).collect()), Err(BadList::TooManyGroups(_))));
}

#[test]
fn lines_are_only_added_marked_or_succeeded() {
    let follows = |earlier, later| read(later).unwrap().check_follows(&read(earlier).unwrap());
    for later in ["A@x:1;B@y:1", "A@a:1;B@b:1;pending C@c:1", "A@a:1;retired B@b:1", "A@a:1;pending B+@b:1"] {
        follows("A@a:1;B@b:1", later).unwrap();
    }
    follows("A@a:1;pending B@b:1", "A@a:1").unwrap();
    follows("A@a:1;retired B@b:1", "A@a:1;B+@b:1").unwrap();
    assert!(matches!(follows("A@a:1;B@b:1", "A@a:1"), Err(BadList::GroupGone(1))));
    assert!(matches!(follows("A@a:1;B@b:1", "B@b:1;A@a:1"), Err(BadList::GroupMoved(0, 1))));
    assert!(matches!(follows("A@a:1;B@b:1", "A@a:1;C@c:1;B+@b:1"), Err(BadList::GroupMoved(1, 2))));
    for later in ["A@a:1;B@b:1", "A@a:1;pending B@b:1", "A@a:1;retired C@c:1"] {
        assert!(matches!(follows("A@a:1;retired B@b:1", later), Err(BadList::GroupReturned(1))), "{later}");
    }
}
