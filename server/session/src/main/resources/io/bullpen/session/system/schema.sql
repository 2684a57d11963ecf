-- The system tables, in H2's dialect. An object follows those that it uses. A default is the value in every row.
-- H2 reserves information_schema, so that schema is named standard_schema here.

CREATE ALIAS format_type FOR 'io.bullpen.session.system.JavaFunctions.formatType';
CREATE ALIAS matches_pattern FOR 'io.bullpen.session.system.JavaFunctions.matchesPattern';
CREATE ALIAS parse_name FOR 'io.bullpen.session.system.JavaFunctions.parseName';
CREATE ALIAS join_elements FOR 'io.bullpen.session.system.JavaFunctions.joinElements';
CREATE ALIAS split_text FOR 'io.bullpen.session.system.JavaFunctions.splitText';
CREATE ALIAS format_text FOR 'io.bullpen.session.system.JavaFunctions.formatText';
CREATE ALIAS quote_identifier FOR 'io.bullpen.session.system.JavaFunctions.quoteIdentifier';
CREATE ALIAS parse_identifiers FOR 'io.bullpen.session.system.JavaFunctions.parseIdentifiers';
CREATE ALIAS allows_only_reading FOR 'io.bullpen.session.system.JavaFunctions.allowsOnlyReading';

-- Tables that SystemRows fills, starting with the first column.
CREATE TABLE pg_namespace (oid INT PRIMARY KEY, nspname VARCHAR, nspowner INT, nspacl VARCHAR ARRAY);
CREATE TABLE pg_database (
    oid INT, datname VARCHAR, datdba INT, encoding INT DEFAULT 6, datlocprovider VARCHAR DEFAULT 'c',
    datistemplate BOOLEAN DEFAULT FALSE, datallowconn BOOLEAN DEFAULT TRUE, datcollate VARCHAR DEFAULT 'C',
    datctype VARCHAR DEFAULT 'C', daticulocale VARCHAR, datacl VARCHAR ARRAY);
CREATE TABLE pg_roles (oid INT PRIMARY KEY, rolname VARCHAR);
CREATE TABLE pg_settings (name VARCHAR, setting VARCHAR, reset_val VARCHAR AS setting);
CREATE TABLE pg_type (
    oid INT PRIMARY KEY, typname VARCHAR, typlen INT, typnamespace INT, typtype VARCHAR DEFAULT 'b',
    typdelim VARCHAR DEFAULT ',', typrelid INT DEFAULT 0, typelem INT DEFAULT 0, typarray INT DEFAULT 0,
    typnotnull BOOLEAN DEFAULT FALSE, typbasetype INT DEFAULT 0, typtypmod INT DEFAULT -1, typcollation INT DEFAULT 0,
    typdefault VARCHAR);
CREATE TABLE pg_class (
    oid INT PRIMARY KEY, relname VARCHAR UNIQUE, relnamespace INT, relkind VARCHAR, relowner INT, relnatts INT,
    reloftype INT DEFAULT 0, relam INT DEFAULT 0, reltablespace INT DEFAULT 0, relpages INT DEFAULT 0,
    reltuples INT DEFAULT -1, reltoastrelid INT DEFAULT 0, relhasindex BOOLEAN DEFAULT FALSE,
    relpersistence VARCHAR DEFAULT 'p', relchecks INT DEFAULT 0, relhasrules BOOLEAN DEFAULT FALSE,
    relhastriggers BOOLEAN DEFAULT FALSE, relhassubclass BOOLEAN DEFAULT FALSE, relrowsecurity BOOLEAN DEFAULT FALSE,
    relforcerowsecurity BOOLEAN DEFAULT FALSE, relreplident VARCHAR DEFAULT 'd', relispartition BOOLEAN DEFAULT FALSE,
    relacl VARCHAR ARRAY, reloptions VARCHAR ARRAY, relpartbound VARCHAR);
CREATE TABLE pg_attribute (
    attrelid INT, attnum INT, attname VARCHAR, atttypid INT, atttypmod INT, attlen INT, attnotnull BOOLEAN,
    attstattarget INT DEFAULT -1, attstorage VARCHAR DEFAULT 'p', attcompression VARCHAR DEFAULT '',
    atthasdef BOOLEAN DEFAULT FALSE, attidentity VARCHAR DEFAULT '', attgenerated VARCHAR DEFAULT '',
    attisdropped BOOLEAN DEFAULT FALSE, attcollation INT DEFAULT 0, attacl VARCHAR ARRAY,
    PRIMARY KEY (attrelid, attnum));
CREATE TABLE pg_constraint (
    oid INT, conname VARCHAR, connamespace INT, conrelid INT UNIQUE, conindid INT, conkey INT ARRAY,
    contype VARCHAR DEFAULT 'p', contypid INT DEFAULT 0, confrelid INT DEFAULT 0, confkey INT ARRAY);
CREATE TABLE pg_index (
    indexrelid INT PRIMARY KEY, indrelid INT, indnkeyatts INT, indkey INT ARRAY, indisunique BOOLEAN DEFAULT TRUE,
    indisprimary BOOLEAN DEFAULT TRUE, indisvalid BOOLEAN DEFAULT TRUE, indisclustered BOOLEAN DEFAULT FALSE,
    indnullsnotdistinct BOOLEAN DEFAULT FALSE, indclass INT ARRAY, indoption INT ARRAY, indexprs VARCHAR,
    indpred VARCHAR);
CREATE TABLE pg_proc (
    oid INT PRIMARY KEY, proname VARCHAR, pronamespace INT, proowner INT, pronargs INT, prorettype INT, prosrc VARCHAR,
    arguments$ VARCHAR, result$ VARCHAR, prokind VARCHAR DEFAULT 'f', provolatile VARCHAR DEFAULT 'i');
CREATE TABLE pg_views (schemaname VARCHAR, viewname VARCHAR PRIMARY KEY, viewowner VARCHAR, definition VARCHAR);

-- Tables of objects that Bullpen does not have. Only an outer join needs their columns.
CREATE TABLE pg_am (oid INT, amname VARCHAR);
CREATE TABLE pg_attrdef (oid INT, adrelid INT, adnum INT, adbin VARCHAR);
CREATE TABLE pg_collation (oid INT, collname VARCHAR, collnamespace INT);
CREATE TABLE pg_depend (classid INT, objid INT, refclassid INT, refobjid INT, refobjsubid INT, deptype VARCHAR);
CREATE TABLE pg_description (objoid INT, classoid INT, objsubid INT, description VARCHAR);
CREATE TABLE pg_enum (oid INT, enumtypid INT, enumsortorder INT, enumlabel VARCHAR);
CREATE TABLE pg_extension (oid INT, extname VARCHAR, extversion VARCHAR);
CREATE TABLE pg_inherits (inhrelid INT, inhparent INT, inhseqno INT);
CREATE TABLE pg_matviews (schemaname VARCHAR, matviewname VARCHAR);
CREATE TABLE pg_opclass (oid INT, opcname VARCHAR, opcdefault BOOLEAN);
CREATE TABLE pg_policy (oid INT, polname VARCHAR, polrelid INT);
CREATE TABLE pg_publication (oid INT, pubname VARCHAR);
CREATE TABLE pg_sequence (seqrelid INT);
CREATE TABLE pg_stat_user_tables (relid INT, schemaname VARCHAR, relname VARCHAR, n_live_tup BIGINT);
CREATE TABLE pg_statistic_ext (oid INT, stxrelid INT, stxname VARCHAR);
CREATE TABLE pg_tablespace (oid INT, spcname VARCHAR);
CREATE TABLE pg_trigger (oid INT, tgrelid INT, tgname VARCHAR);

CREATE VIEW pg_tables AS
SELECT 'public' AS schemaname, relname AS tablename, CAST(NULL AS VARCHAR) AS tableowner
FROM pg_class WHERE relkind = 'r';

CREATE VIEW standard_schema.schemata AS
SELECT datname AS catalog_name, nspname AS schema_name FROM pg_database, pg_namespace;

CREATE VIEW standard_schema.tables AS
SELECT datname AS table_catalog, 'public' AS table_schema, relname AS table_name,
    CASE relkind WHEN 'v' THEN 'VIEW' ELSE 'BASE TABLE' END AS table_type
FROM pg_database, pg_class;

CREATE VIEW standard_schema.views AS
SELECT datname AS table_catalog, schemaname AS table_schema, viewname AS table_name, definition AS view_definition
FROM pg_database, pg_views;

CREATE VIEW standard_schema.routines AS
SELECT datname AS routine_catalog, 'public' AS routine_schema, proname AS routine_name, 'FUNCTION' AS routine_type,
    format_type(prorettype, NULL) AS data_type, 'SQL' AS routine_body, prosrc AS routine_definition
FROM pg_database, pg_proc;

CREATE VIEW standard_schema.columns AS
SELECT datname AS table_catalog, 'public' AS table_schema, relname AS table_name, attname AS column_name,
    attnum AS ordinal_position, CAST(NULL AS VARCHAR) AS column_default,
    CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable, format_type(atttypid, NULL) AS data_type,
    CAST(NULL AS INT) AS character_maximum_length,
    CASE typname WHEN 'numeric' THEN (atttypmod - 4) / 65536 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64
        WHEN 'float8' THEN 53 END AS numeric_precision,
    CASE typname WHEN 'numeric' THEN MOD(atttypmod - 4, 65536) WHEN 'int4', 'int8' THEN 0 END AS numeric_scale,
    CASE typname WHEN 'timestamp' THEN atttypmod WHEN 'date' THEN 0 END AS datetime_precision,
    'pg_catalog' AS udt_schema, typname AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated
FROM pg_database, pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid;

CREATE VIEW standard_schema.table_constraints AS
SELECT datname AS constraint_catalog, 'public' AS constraint_schema, conname AS constraint_name,
    datname AS table_catalog, 'public' AS table_schema, relname AS table_name, 'PRIMARY KEY' AS constraint_type
FROM pg_database, pg_constraint JOIN pg_class c ON c.oid = conrelid;

-- The subscripts of an array, whose length is at most the number of a table's columns.
CREATE VIEW subscripts$ AS SELECT DISTINCT attnum AS subscript$ FROM pg_attribute;

CREATE VIEW standard_schema.key_column_usage AS
SELECT datname AS constraint_catalog, 'public' AS constraint_schema, conname AS constraint_name,
    datname AS table_catalog, 'public' AS table_schema, relname AS table_name, attname AS column_name,
    subscript$ AS ordinal_position
FROM pg_database, subscripts$, pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_attribute ON attrelid = conrelid
WHERE attnum = CASE WHEN subscript$ <= CARDINALITY(conkey) THEN conkey[subscript$] END;

-- Lookup tables of functions.properties. Their column names cannot hide a name in a function's argument.
CREATE VIEW relations$ AS SELECT oid AS oid$, relname AS text$ FROM pg_class;
CREATE VIEW namespaces$ AS SELECT oid AS oid$, nspname AS text$ FROM pg_namespace;
CREATE VIEW types$ AS SELECT oid AS oid$, typname AS text$ FROM pg_type;
CREATE VIEW roles$ AS SELECT oid AS oid$, rolname AS text$ FROM pg_roles;
CREATE VIEW settings$ AS SELECT LOWER(name) AS name$, setting AS text$ FROM pg_settings;
CREATE VIEW definitions$ AS SELECT oid AS oid$, definition AS text$ FROM pg_class JOIN pg_views ON viewname = relname;
CREATE VIEW functions$ AS SELECT oid AS oid$, arguments$, result$ FROM pg_proc;
CREATE VIEW constraints$ AS
SELECT oid AS oid$, 'PRIMARY KEY (' || STRING_AGG(column_name, ', ' ORDER BY ordinal_position) || ')' AS text$
FROM pg_constraint JOIN standard_schema.key_column_usage ON constraint_name = conname GROUP BY oid;
