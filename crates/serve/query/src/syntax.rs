//! From text to a tree.
//!
//! The parser knows many dialects' syntax, and a clause that it parsed but the planner ignored would give a wrong
//! answer. So it is shown only the keywords and symbols that the planner knows, and every other word is a name.

use futures::channel::oneshot;
use sqlparser::ast;
use sqlparser::dialect::AnsiDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use crate::dialect::MeteredDialect;
use crate::error::{Result, invalid};
use crate::literal::refuse_grouped_digits;

/// The longest query.
pub const SQL_BYTES_MAX: usize = 16 << 10;
/// How deep parentheses, operators, functions and subqueries may be nested.
pub(crate) const DEPTH_MAX: usize = 64;
/// The parser bounds its own recursion, but not the depth of `1+1+1…`, whose tree is dropped recursively.
/// The longest such query needs about a tenth of this, and only what is used takes memory.
const STACK_BYTES: usize = 64 << 20;

const KEYWORDS: &str = "SELECT DISTINCT ALL AS FROM WHERE GROUP BY HAVING ORDER ASC DESC LIMIT OFFSET AND OR NOT BETWEEN IN \
                        IS NULL TRUE FALSE CASE WHEN THEN ELSE END LIKE ILIKE ESCAPE";
/// These are refused by name. As names of columns or aliases, they would get a puzzling error or none.
const UNSUPPORTED: &str = "JOIN UNION INTERSECT EXCEPT WITH INTO INSERT UPDATE DELETE CREATE DROP ALTER";
/// The same for parts of a `SELECT`, each with what to write in its place.
const REPLACED: [(&str, &str); 10] = [
    ("FETCH", "write LIMIT"),
    ("OVER", "for window functions, use the Python client's duckdb()"),
    ("FILTER", "put a CASE within the aggregate"),
    ("CAST", "multiply by 1.0 for a fraction. LIKE and substr take a number as it is"),
    ("SYSTEM_TIME", "the cluster keeps only the present, and `tidewater snapshot` the past"),
    ("EXISTS", "write IN and a subquery"),
    ("INTERVAL", "times are Unix seconds"),
    ("NULLS", "nulls come last"),
    ("ISNULL", "write IS NULL"),
    ("NOTNULL", "write IS NOT NULL"),
];

/// Refuses a query that is too long.
pub fn check_length(sql: &str) -> Result<()> {
    if sql.len() > SQL_BYTES_MAX {
        return invalid(format!("the query is too long: it has {} bytes, and the limit is 16 KiB", sql.len()));
    }
    Ok(())
}

pub(crate) fn too_deep<T>() -> Result<T> {
    invalid(format!("the query is nested too deep: the limit is {DEPTH_MAX}, and each + or * of a chain counts"))
}

/// Parses one statement. Call it [`on_large_stack`].
pub(crate) fn parse_query(sql: &str) -> Result<Box<ast::Query>> {
    parse(sql, |parser| {
        let query = parser.parse_query()?;
        while parser.consume_token(&Token::SemiColon) {}
        Ok(query)
    })
}

/// The same for what may follow a `WHERE`.
pub(crate) fn parse_condition(sql: &str) -> Result<ast::Expr> {
    parse(sql, |parser| parser.parse_expr())
}

/// All that a statement has in single quotes.
pub(crate) fn quoted_texts(sql: &str) -> impl Iterator<Item = String> {
    let tokens = if sql.contains('\'') { tokens(sql).unwrap_or_default() } else { Vec::new() };
    tokens.into_iter().filter_map(|it| if let Token::SingleQuotedString(text) = it.token { Some(text) } else { None })
}

/// Does work on a thread of its own, which leaves the caller's free to serve others, and to give the work up.
pub(crate) async fn on_large_stack<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, outcome) = oneshot::channel();
    let thread = std::thread::Builder::new().name("planner".into()).stack_size(STACK_BYTES);
    thread.spawn(move || drop(sender.send(work()))).expect("a gateway can start threads");
    outcome.await.expect("the planner does not panic")
}

fn parse<Tree>(sql: &str, rule: fn(&mut Parser) -> std::result::Result<Tree, ParserError>) -> Result<Tree> {
    let tokens = tokens(sql)?;
    let dialect = MeteredDialect::new(tokens.len());
    let mut parser = Parser::new(&dialect).with_recursion_limit(3 * DEPTH_MAX).with_tokens_with_locations(tokens);
    let outcome = rule(&mut parser).and_then(|tree| match parser.peek_token() {
        next if next.token == Token::EOF => Ok(tree),
        next => parser.expected("the end of the one statement or condition", next),
    });
    outcome.or_else(|error| match error {
        _ if dialect.is_spent() => malformed("Its nesting takes too long to read"),
        ParserError::RecursionLimitExceeded => too_deep(),
        ParserError::TokenizerError(fault) | ParserError::ParserError(fault) => malformed(fault),
    })
}

fn malformed<T>(fault: impl std::fmt::Display) -> Result<T> {
    invalid(format!("the SQL is malformed. {fault}"))
}

fn tokens(sql: &str) -> Result<Vec<TokenWithSpan>> {
    check_length(sql)?;
    let mut tokens = Tokenizer::new(&AnsiDialect {}, sql).tokenize_with_location().or_else(malformed)?;
    tokens.retain(|next| !matches!(next.token, Token::Whitespace(_)));
    let mut depth = 0_usize;
    for TokenWithSpan { token, span } in &mut tokens {
        match token {
            Token::Word(word) if word.quote_style.is_none() => {
                let find_in = |list: &'static str| list.split(' ').find(|it| it.eq_ignore_ascii_case(&word.value));
                if let Some(keyword) = find_in(UNSUPPORTED) {
                    return invalid(format!(
                        "{keyword} is not supported: a query is one SELECT from one table. For more, use the Python \
                         client's duckdb()"
                    ));
                }
                if let Some((keyword, advice)) = REPLACED.iter().find(|it| it.0.eq_ignore_ascii_case(&word.value)) {
                    return invalid(format!("{keyword} is not supported: {advice}"));
                }
                if find_in(KEYWORDS).is_none() {
                    word.keyword = Keyword::NoKeyword;
                }
            }
            Token::LParen if depth == DEPTH_MAX => return too_deep(),
            Token::LParen => depth += 1,
            Token::RParen => depth = depth.saturating_sub(1),
            Token::Word(_) | Token::Number(..) | Token::SingleQuotedString(_) => {}
            Token::Comma | Token::Period | Token::SemiColon | Token::RArrow => {}
            Token::Plus | Token::Minus | Token::Mul | Token::Div | Token::Mod => {}
            Token::Eq | Token::DoubleEq | Token::Neq | Token::Lt | Token::LtEq | Token::Gt | Token::GtEq => {}
            _ => return invalid(format!("the symbol {token} is not supported{}", span.start)),
        }
    }
    // The parser would read `1_000` or `5k` as a number and its alias.
    for pair in tokens.windows(2) {
        if let (Token::Number(..), Token::Word(word)) = (&pair[0].token, &pair[1].token)
            && pair[0].span.end == pair[1].span.start
        {
            return malformed(format!("{}{word} is not a number", pair[0].token));
        }
    }
    refuse_grouped_digits(&tokens)?;
    Ok(tokens)
}
