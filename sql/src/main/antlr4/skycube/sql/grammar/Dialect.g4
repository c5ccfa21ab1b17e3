// The whole dialect. Whatever is not here is refused. No rule looks more than two tokens ahead, so parsing takes
// linear time and the parser's shared caches stay small whatever the input.
grammar Dialect;

options { caseInsensitive = true; }

query
    : SELECT item (',' item)*
      FROM table=name
      (WHERE where=expression)?
      (GROUP BY keys+=sum (',' keys+=sum)*)?
      (HAVING having=expression)?
      (ORDER BY sort (',' sort)*)?
      (LIMIT limit=NUMBER)?
      ';'? EOF
    ;

item        : expression (AS? name)? ;
sort        : sum (ASC | DESC)? (NULLS LAST)? ;

expression  : conjunction (OR conjunction)* ;
conjunction : negation (AND negation)* ;
negation    : NOT negation | predicate ;
predicate   : subject=sum (COMPARISON other=sum | NOT? test | IS NOT? NULL)? ;
test        : IN '(' sum (',' sum)* ')' | BETWEEN sum AND sum | LIKE sum ;

sum         : product (operators+=('+' | '-') product)* ;
product     : factor (operators+=('*' | '/') factor)* ;
factor      : sign=('+' | '-') factor | NUMBER | STRING | '(' expression ')' | cast | name (call | constant)? ;
cast        : CAST '(' sum AS name ('(' details+=NUMBER ',' details+=NUMBER ')')? ')' ;
call        : '(' ('*' | arguments+=expression (',' arguments+=expression)*) ')'
              (WITHIN GROUP '(' ORDER BY sort ')')?
              (FILTER '(' WHERE filter=expression ')')? ;
// What follows TIMESTAMP or INTERVAL. Those are no keywords, since queries may use them as names.
constant    : STRING | NUMBER unit=WORD ;
name        : WORD | QUOTED | LAST | NULLS ;

AND: 'and';  AS: 'as';  ASC: 'asc';  BETWEEN: 'between';  BY: 'by';  CAST: 'cast';  DESC: 'desc';  FILTER: 'filter';  FROM: 'from';
GROUP: 'group';  HAVING: 'having';  IN: 'in';  IS: 'is';  LAST: 'last';  LIKE: 'like';  LIMIT: 'limit';  NOT: 'not';
NULL: 'null';  NULLS: 'nulls';  OR: 'or';  ORDER: 'order';  SELECT: 'select';  WHERE: 'where';  WITHIN: 'within';

// Words of wider SQL that would otherwise be taken for a name or an alias.
FOREIGN
    : 'all' | 'case' | 'collate' | 'distinct' | 'escape' | 'except' | 'false' | 'ilike' | 'intersect'
    | 'isnull' | 'join' | 'notnull' | 'offset' | 'over' | 'qualify' | 'true' | 'union' | 'with'
    ;

COMPARISON  : '=' | '<>' | '!=' | '<' | '<=' | '>' | '>=' ;
NUMBER      : (DIGITS ('.' DIGITS?)? | '.' DIGITS) ('e' [+-]? DIGITS)? ;
// Keeps 0x10 from being read as 0 with the alias x10.
MALFORMED   : [0-9] [a-z0-9_]* ;
STRING      : '\'' (~'\'' | '\'\'')* '\'' ;
QUOTED      : '"' (~'"' | '""')+ '"' ;
WORD        : [a-z_] [a-z0-9_]* ;
SPACE       : ([ \t\r\n\f]+ | '--' ~[\r\n]*) -> skip ;
COMMENT     : '/*' .*? '*/' -> channel(HIDDEN) ;
STRAY       : . ;

fragment DIGITS : [0-9]+ ('_' [0-9]+)* ;
